package history

import (
	"fmt"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/larchain/tracewell/internal/base/codec"
)

// A tip is a checkpoint with the header hashes of its last blocks.
type tip struct {
	cp      *checkpoint
	headers [][32]byte
}

func (t tip) marshal() []byte { return AppendHashes(codec.AppendBytes(nil, t.cp.marshal()), t.headers) }

// parseTip checks only the form.
func parseTip(b []byte) (tip, error) {
	r := codec.NewReader(b)
	o, err := decode(r.Bytes(), formCheckpoint, 0)
	if err != nil {
		return tip{}, err
	}
	return tip{o.checkpoint, ReadHashes(r)}, nil
}

// open returns the start of the epoch in which the checkpoint ends, if the tip's hashes lead to its peaks.
func (t tip) open() (epoch, error) {
	count := int(t.cp.size % EpochSize)
	if count == 0 || count > len(t.headers) {
		return epoch{}, fmt.Errorf("%w: %d header hashes are no partial epoch of %d blocks", ErrInvalid, len(t.headers), t.cp.size)
	}
	e := epoch{}.grow(t.headers[len(t.headers)-count:])
	if !e.leadsTo(t.cp) {
		return epoch{}, fmt.Errorf("%w: the headers do not lead to the checkpoint of size %d", ErrInvalid, t.cp.size)
	}
	return e, nil
}

// leadsTo reports whether e starts with the blocks that a checkpoint has of its last epoch.
func (e epoch) leadsTo(c *checkpoint) bool {
	return uint64(len(e.headers)) >= c.size%EpochSize && c.agrees(func(n node) (tlog.Hash, bool) {
		if n.height >= epochHeight {
			return tlog.Hash{}, false
		}
		return e.at(n), true
	}) == nil
}

// A partialEpoch is a checkpoint that ends in an epoch whose end the log has missed, with the
// header hashes of that epoch up to there. Nobody need still have the rest, and without those
// no later checkpoint reaches these blocks. So the partial epoch proves them itself. It never changes.
type partialEpoch struct {
	tip      // with no headers once they are in a file
	file int // the number of the former tip that holds it, or 0
	// adopted says that it was fetched for items, which the store may have yet to take.
	adopted bool
}

func (r *partialEpoch) index() uint64 { return r.cp.size / EpochSize }

// fits reports whether a partial epoch may be of the history that s and the pin are of.
func (l *Log) fits(s *state, r *partialEpoch) bool {
	return r.cp.agrees(s.lookup) == nil && r.cp.agrees(l.pin.cp.peak) == nil
}

// partialEpoch returns the longest that the log can read of an epoch, and its hashes; or nil.
func (l *Log) partialEpoch(s *state, index uint64) (*partialEpoch, epoch) {
	for _, r := range slices.Backward(l.shelf.allPartialEpochs()) {
		if r.index() != index || !l.fits(s, r) {
			continue
		}
		if e, err := l.hashesOf(r); err == nil && l.pin.cp.agrees(r.lookup(e)) == nil {
			return r, e
		}
	}
	return nil, epoch{}
}

func (l *Log) hashesOf(r *partialEpoch) (epoch, error) {
	if e := l.shelf.find(r.cp.size); e.leadsTo(r.cp) {
		return e, nil
	}
	t := r.tip
	if r.file != 0 {
		saved, err := l.readTip(former(tipFile, r.file))
		if err != nil {
			return epoch{}, err
		}
		t.headers = saved.headers
	}
	e, err := t.open()
	if err == nil {
		l.shelf.cache(r.cp.size, e)
	}
	return e, err
}

// lookup returns the nodes that a partial epoch knows, given its hashes.
func (r *partialEpoch) lookup(e epoch) func(node) (tlog.Hash, bool) {
	return func(n node) (tlog.Hash, bool) {
		if n.start()/EpochSize == r.index() && n.end() <= r.cp.size {
			return e.at(n), true
		}
		return r.cp.peak(n)
	}
}

// PartialEpochLength returns how many of an epoch's blocks a partial epoch here proves.
func (l *Log) PartialEpochLength(index uint64) int {
	_, e := l.partialEpoch(l.state.Load(), index)
	return len(e.headers)
}

// PartialEpoch returns, for [Log.Adopt], the newest checkpoint here that ends inside an epoch, with
// the hashes of that epoch up to there. It gives [ErrBehind] unless those are more than have.
func (l *Log) PartialEpoch(index uint64, have int) ([]byte, error) {
	s := l.state.Load()
	var t tip
	if index == s.roots.leaves {
		t = tip{s.anchor.cp, s.open.headers}
	}
	if r, e := l.partialEpoch(s, index); len(e.headers) > len(t.headers) {
		t = tip{r.cp, e.headers}
	}
	if len(t.headers) <= have {
		return nil, fmt.Errorf("%w: no checkpoint here ends after block %d of epoch %d", ErrBehind, have, index)
	}
	return t.marshal(), nil
}

// Adopt makes the log keep another's [Log.PartialEpoch] of a closed epoch, unless it has as much.
// That needs a quorum of signatures, and agreement with the log on all earlier epochs.
func (l *Log) Adopt(index uint64, from []byte) error {
	t, err := parseTip(from)
	if err != nil {
		return err
	} else if len(from) != len(t.marshal()) || uint64(len(t.headers)) != t.cp.size%EpochSize {
		return fmt.Errorf("%w: a partial epoch of the wrong length", ErrInvalid)
	}
	s := l.state.Load()
	if t.cp.size/EpochSize != index || t.cp.size%EpochSize == 0 {
		return fmt.Errorf("%w: the checkpoint of size %d does not end in epoch %d", ErrInvalid, t.cp.size, index)
	} else if index >= s.roots.leaves {
		return fmt.Errorf("%w: epoch %d has not closed", ErrBehind, index)
	}
	if l.PartialEpochLength(index) >= int(t.cp.size%EpochSize) {
		return nil
	}
	if err := l.pin.policy.check(t.cp); err != nil {
		return err
	}
	e, err := t.open()
	if err != nil {
		return err
	}
	if err := t.cp.agrees(s.lookup); err != nil {
		return err
	}
	l.shelf.addPartialEpoch(&partialEpoch{tip: tip{t.cp, e.headers}, adopted: true})
	return nil
}
