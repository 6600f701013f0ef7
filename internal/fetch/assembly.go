package fetch

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/history"
	"github.com/larchain/tracewell/internal/item"
	"github.com/larchain/tracewell/internal/transport"
	"github.com/larchain/tracewell/internal/wire"
)

// A delivery is what one peer sent for one part.
type delivery struct {
	from  transport.Contact
	index int
	have  []item.Blob // as named in the request
	proof []byte      // with part 0
	frame []byte
	// broken is set if the reply ended cleanly in place of this part. That is
	// a lie only if the part exists, which the head will tell.
	broken error
}

// errCollision means that a short hash in the request stood for another blob than the one needed.
var errCollision = errors.New("two blobs have the same short hash")

// An assembly takes parts in any order and from anyone, and checks them in order.
type assembly struct {
	result  Result
	end     int                // the number of parts wanted; exact once the head is checked
	waiting map[int][]delivery // by index
}

func (a *assembly) next() int      { return len(a.result.Parts) }
func (a *assembly) complete() bool { return a.next() == a.end }

// has reports whether a part needs no further sender, as far as is known.
func (a *assembly) has(index int) bool { return index < a.next() || len(a.waiting[index]) > 0 }

// discard drops the unchecked parts that match.
func (a *assembly) discard(match func(delivery) bool) {
	for i, ds := range a.waiting {
		a.waiting[i] = slices.DeleteFunc(ds, match)
	}
}

// deliver adds a part, and checks all that can now be checked. Its error ends the fetch.
func (r *run) deliver(d delivery) error {
	if d.index < r.next() || d.index >= r.end || r.liars[d.from.Addr] {
		return nil
	}
	r.waiting[d.index] = append(r.waiting[d.index], d)
	// A replay takes several times its item's size. So a peer, whose audits run side
	// by side, lets all the parts come first, and then takes its turn to check them.
	if r.search == nil && r.want.Upkeep && d.index > 0 {
		if d.index < r.end-1 && d.broken == nil {
			return nil
		}
		r.f.checking <- struct{}{}
		defer func() { <-r.f.checking }()
	}
	start := time.Now()
	defer func() { r.timing.Verifying += time.Since(start) }()
	for !r.complete() && len(r.waiting[r.next()]) > 0 {
		d := r.waiting[r.next()][0]
		r.waiting[d.index] = r.waiting[d.index][1:]
		switch err := r.check(d); {
		case err == nil:
			delete(r.waiting, d.index)
		case errors.Is(err, errCollision):
			r.forgetBlobs()
		case IsLie(err):
			r.caught(d.from, err)
		case errors.Is(err, history.ErrBeyondPin) && r.want.Key.Kind == item.Locator:
			r.passOver(d.from, err)
		default:
			return err
		}
	}
	return nil
}

func (r *run) check(d delivery) error {
	var part item.Part
	var own []bool
	err := d.broken
	if err == nil {
		part, own, err = wire.DecodePart(d.frame, d.have)
	}
	r.f.cfg.Observer.Consumed(r.ctx, Consumption{d.from, r.want.Key, d.index, d.proof, r.anchor.Size(), part, err != nil})
	switch {
	case err != nil:
	case d.index == 0:
		err = r.checkHead(d, part)
	default:
		err = r.result.Check.Feed(part)
	}
	var wrong *item.WrongBlobError
	if errors.As(err, &wrong) && wrong.Index < len(own) && own[wrong.Index] &&
		wire.Short(wrong.Want) == wire.Short(part.Blobs[wrong.Index].Hash()) {
		return errCollision
	}
	if err != nil {
		return fmt.Errorf("part %d of %v: %w", d.index, r.want.Key, err)
	}
	r.result.Parts = append(r.result.Parts, part)
	return nil
}

func (r *run) checkHead(d delivery, head item.Part) error {
	header, anchor, err := r.anchor.Verify(d.proof)
	if errors.Is(err, history.ErrBeyondPin) && r.exists() {
		return fmt.Errorf("%w: the proof is of a block past the pin", history.ErrInvalid)
	} else if err != nil {
		return err
	}
	if err := r.f.Advance(anchor); err != nil {
		return err
	}
	check, err := r.f.cfg.Verifier.Open(r.want.Key, header, head)
	if err != nil {
		return err
	}
	r.result = Result{Header: header, Check: check, From: d.from}
	r.end = min(r.end, check.Parts())
	return nil
}
