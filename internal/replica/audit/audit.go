// Package audit tests a peer's claims by reading random items from it, as a
// client would, and keeps the score.
package audit

import (
	"context"
	"errors"
	"iter"
	"math/rand/v2"
	"time"

	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/holdings"
	"github.com/larchain/tracewell/internal/storage/store"
)

// MinSpeed is the bytes a second that a read must keep up, after its first
// [transport.MaxSilence]. A peer that is slower is of no use to clients.
const MinSpeed = 32 << 10

// Credit is how many bytes a peer has time for beyond those that have passed their checks.
const Credit = 256 << 10

// HeadAndOnePart is the least of a bundle that a client reads.
const HeadAndOnePart = 2

// maxSpares bounds the further bundles that an audit reads while all are too small to show speed.
const maxSpares = 6

// turnTimeout is how long a read of a large item waits while this peer has another in hand. That is no fault of the audited peer's.
// But it must count as an excuse in the end, of which a peer has few, or one that kept this peer's turn taken could never fail.
const turnTimeout = time.Minute

// Allowance returns the time in which a useful peer sends so many bytes.
func Allowance(bytes int64) time.Duration {
	return transport.MaxSilence + time.Duration(min(bytes, item.MaxSize))*time.Second/MinSpeed
}

// A Probe is a claim to test: that the peer has certain items in a section.
type Probe struct {
	Section holdings.Section
	Claim   holdings.Tally
	// Own, if not nil, is a store with only such items as the peer claims, from
	// which one is drawn. Otherwise the peer must list it.
	Own holdings.Stock
}

// An Audit is a probe for each kind of item, since a peer might keep the small
// kind alone. One with nothing claimed is left out.
type Audit struct {
	Probes [len(holdings.Kinds)]Probe
	// Parts is how much of an item is read. Zero means all.
	Parts int
	// AllowSlow gives time for bytes that have yet to pass their check, so that a slow line can finish a long part.
	// A peer that sends junk can then keep the audit going for as long as the largest item would take.
	AllowSlow bool

	// claimed is all that the bundles' probe was drawn from.
	claimed []Probe
}

// Draw returns an audit of claims about the blocks below a number, in which
// every claimed item has the same chance.
func Draw(claims []holdings.Claim, below uint64) Audit {
	var a Audit
	for k, kind := range holdings.Kinds {
		total := int64(0)
		for _, claim := range claims {
			p := Probe{Section: holdings.Section{Shard: claim.Shard, Kind: kind, Blocks: store.Range{To: below}}, Claim: claim.Contents[k]}
			if total += int64(p.Claim.Count); p.Claim.Count > 0 && rand.Int64N(total) < int64(p.Claim.Count) {
				a.Probes[k] = p
			}
			if kind == item.Bundle {
				a.claimed = append(a.claimed, p)
			}
		}
	}
	return a
}

// WithoutIndex returns an audit that reads no page and no tile.
func (a Audit) WithoutIndex() Audit {
	clear(a.Probes[holdings.BlockKinds:])
	return a
}

// Run returns nil if the peer delivers a valid item for each probe, in time, to what it must take for a client.
func (a Audit) Run(ctx context.Context, f *fetch.Fetcher, remote holdings.Remote) error {
	if remote.Endpoint.DownlinkFull() { // perhaps with a large item, from which audits would take most of the line, and then be late
		waiting, cancel := context.WithTimeout(ctx, turnTimeout)
		outwaitLarge(waiting, f)
		cancel()
	}
	var g covertCheck
	for _, p := range a.Probes {
		if p.Claim.Count == 0 {
			continue
		}
		for p, position := range a.draws(p) {
			came, err := a.read(ctx, &g, f, remote, p, position)
			if err != nil {
				return err
			}
			// Any peer sends a few KB within transport.MaxSilence. Claimed and listed sizes are its own word.
			if p.Section.Kind != item.Bundle || a.Parts > 0 || came >= spotBytes {
				break
			}
		}
	}
	return g.verdict(nil)
}

// draws yields a random position in a probe, and then spares. Those are distinct, and from
// every shard that is claimed, or a shard with one small bundle would pass any peer that drips.
func (a Audit) draws(first Probe) iter.Seq2[Probe, int] {
	return func(yield func(Probe, int) bool) {
		if !yield(first, rand.IntN(first.Claim.Count)) {
			return
		}
		claimed, total := a.claimed, 0
		if claimed == nil {
			claimed = []Probe{{Section: first.Section, Claim: first.Claim}}
		}
		for _, p := range claimed {
			total += p.Claim.Count
		}
		for drawn := map[int]bool{}; len(drawn) < min(total, maxSpares); {
			position, i := rand.IntN(total), 0
			if drawn[position] {
				continue
			}
			for drawn[position] = true; position >= claimed[i].Claim.Count; i++ {
				position -= claimed[i].Claim.Count
			}
			if !yield(claimed[i], position) {
				return
			}
		}
	}
}

// read fetches the first parts of the item at a position, or of any from Own, and returns the bytes that came, if they did in time.
func (a Audit) read(ctx context.Context, g *covertCheck, f *fetch.Fetcher, remote holdings.Remote, p Probe, position int) (int64, error) {
	entry, own, err := p.entry(ctx, remote, position)
	if err != nil {
		return 0, err
	}
	earns := checkedBytes
	if own {
		entry, earns = WithCode(p.Own, entry), bytesUpToSize
	} else if a.AllowSlow {
		earns = anyBytes
	}
	return g.read(ctx, f, remote.Peer, entry, earns, a.Parts)
}

// Read returns nil if a peer delivers the whole of an item that this one has, in time, as [Audit.Run] asks. Its size should be [WithCode].
func (a Asker) Read(ctx context.Context, f *fetch.Fetcher, peer transport.Contact, ours store.Entry) error {
	g := covertCheck{Asker: a}
	_, err := g.read(ctx, f, peer, ours, bytesUpToSize, 0)
	return g.verdict(err)
}

// WithCode returns an entry of a store with the size of all that a read of it brings.
func WithCode(own holdings.Stock, e store.Entry) store.Entry {
	// What cannot be read keeps its listed size.
	_ = own.View(e.Key, store.Want{Sized: item.MaxParts}, func(_ *item.Record, sizes []int) {
		total := 0
		for _, size := range sizes {
			total += size
		}
		e.Size = max(e.Size, total)
	})
	return e
}

// An earning says which of the bytes that have come earn a read more time.
type earning uint8

const (
	checkedBytes earning = iota
	// bytesUpToSize is for an item that this peer has, and whose size it so knows.
	bytesUpToSize
	// anyBytes goes past a listed size, which leaves out code.
	anyBytes
)

func (g *covertCheck) read(ctx context.Context, f *fetch.Fetcher, peer transport.Contact, entry store.Entry, earns earning, parts int) (came int64, _ error) {
	// A listed size is the peer's own word, and so are bytes that have yet to pass their check.
	allowance := func(received, checked int64) time.Duration {
		if came = received; earns == anyBytes {
			checked = received
		}
		size := max(int64(entry.Size), min(received, checked+Credit)) // since a listed size leaves out code
		if earns == bytesUpToSize {
			checked = received
		}
		return Allowance(min(size, checked+Credit))
	}
	waiting, cancel := context.WithTimeout(ctx, turnTimeout)
	defer cancel()
	for {
		err := g.try(ctx, func(upkeep bool) error {
			_, err := f.From(ctx, peer, fetch.Want{Key: entry.Key, Parts: parts, Upkeep: upkeep, Disguised: !upkeep, Allowance: allowance})
			return err
		})
		if !errors.Is(err, fetch.ErrNoTurn) || !outwaitLarge(waiting, f) {
			return came, err
		}
	}
}

// outwaitLarge reports whether this peer has come to have no large item in hand, before ctx has ended.
func outwaitLarge(ctx context.Context, f *fetch.Fetcher) bool {
	turn := fetch.Turn{Of: f.Large()}
	defer turn.End()
	return turn.Await(ctx) == nil && ctx.Err() == nil
}

func (p Probe) entry(ctx context.Context, remote holdings.Remote, position int) (entry store.Entry, own bool, err error) {
	if p.Own != nil {
		if entry, err := p.Own.Random(p.Section.Shard, p.Section.Kind, p.Section.Blocks, rand.Uint64()); err == nil {
			return entry, true, nil
		}
	}
	entry, err = remote.Sample(ctx, p.Section, position)
	return entry, false, err
}

// IsLie reports whether an audit or a pull failed on an invalid proof, now or earlier.
func IsLie(err error) bool {
	return errors.Is(err, item.ErrInvalid) || errors.Is(err, fetch.ErrBanned) && !errors.Is(err, fetch.ErrShunned)
}

// IsExcuse reports whether one failed for a reason that says nothing of the peer's disk.
func IsExcuse(err error) bool {
	return errors.Is(err, transport.ErrBusy) || errors.Is(err, history.ErrBehind) || errors.Is(err, item.ErrUnsupported) || errors.Is(err, fetch.ErrShunned)
}

// IsLate reports whether one ran out of time.
func IsLate(err error) bool {
	return errors.Is(err, context.DeadlineExceeded) || errors.Is(err, transport.ErrTimeout) || errors.Is(err, ErrTooSlow)
}
