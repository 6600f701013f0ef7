package history

import (
	"encoding/binary"
	"fmt"

	"golang.org/x/mod/sumdb/tlog"
)

// Check verifies a stub, from another peer or from disk. The result's stub is
// complete if the block's epoch has closed. [ErrBehind] means that the block is
// newer than the log, or that the stub is short and its header's hash is not kept here.
func (l *Log) Check(block uint64, stub Stub) (Proven, error) {
	p, err := l.check(l.state.Load(), block, stub, false)
	return p.Proven, err
}

// A placed header has the checkpoint that it was checked against, and the nodes that are known of that history.
type placed struct {
	Proven
	cp     *checkpoint
	lookup func(node) (tlog.Hash, bool)
}

// check is Check at one state. If own is set, the stub is of an item that is
// held here, so an epoch that would complete it is worth fetching.
func (l *Log) check(s *state, block uint64, stub Stub, own bool) (placed, error) {
	if l.foreign.Load() {
		return placed{}, fmt.Errorf("%w: %w", ErrBehind, ErrForeign)
	}
	p, err := stub.parse(l.pin.policy.chainID, block)
	if err != nil {
		return placed{}, err
	}
	index := block / EpochSize
	if len(p.path) > 0 && index < s.roots.leaves {
		if climb(block, p.hash, p.path) != s.epochRoot(index) {
			return placed{}, fmt.Errorf("%w: the stub of block %d misses its epoch's root", ErrInvalid, block)
		}
		return s.place(p), nil
	}
	kept, err := l.find(s, block)
	if own && block < s.size() && kept.cp != s.anchor.cp {
		if l.shelf.miss(index); err != nil {
			l.shelf.failToProve(block)
		}
	}
	if err == nil && kept.hash != p.hash {
		return placed{}, fmt.Errorf("%w: block %d has another header", ErrInvalid, block)
	}
	return kept, err
}

// place takes a header whose path, if it has one, leads to its epoch's root.
func (s *state) place(p Proven) placed {
	return placed{p, s.anchor.cp, func(n node) (tlog.Hash, bool) {
		if n.height < len(p.path) && n == sibling(p.number, n.height) {
			return p.path[n.height], true
		}
		return s.lookup(n)
	}}
}

// find returns a header from its epoch, or else from a partial epoch of that.
func (l *Log) find(s *state, block uint64) (placed, error) {
	p, err := l.header(s, block)
	if err == nil {
		return s.place(p), nil
	}
	r, e := l.partialEpoch(s, block/EpochSize)
	if r == nil || block >= r.cp.size {
		return placed{}, err
	}
	return placed{Proven{number: block, hash: e.headers[block%EpochSize], chainID: l.pin.policy.chainID}, r.cp, r.lookup(e)}, nil
}

// Header returns the header of a block whose epoch the log keeps, or [ErrBehind].
func (l *Log) Header(block uint64) (Proven, error) { return l.header(l.state.Load(), block) }

func (l *Log) header(s *state, block uint64) (Proven, error) {
	if block >= s.size() {
		return Proven{}, fmt.Errorf("%w: block %d is past the checkpoint", ErrBehind, block)
	}
	e, ok := l.epoch(s, block/EpochSize)
	if !ok {
		return Proven{}, fmt.Errorf("%w: the headers around block %d are not kept here", ErrBehind, block)
	}
	return Epoch{e, l.pin.policy.chainID}.Header(block), nil
}

// Complete returns a held item's stub with as much of its path as there is, for
// sending to another peer. It fails as [Log.Check] does.
func (l *Log) Complete(block uint64, stub Stub) (Stub, error) {
	p, err := l.check(l.state.Load(), block, stub, true)
	if err != nil {
		return nil, err
	}
	return p.Stub(), nil
}

// Prove returns the proof of a held item's header, for an asker whose anchor
// has size known. It checks the stub first, so a damaged one gives [ErrInvalid]
// here and never makes this peer a liar. Its other error is [ErrBehind].
func (l *Log) Prove(block uint64, stub Stub, known uint64) ([]byte, error) {
	p, err := l.check(l.state.Load(), block, stub, true)
	if err != nil {
		return nil, err
	}
	return p.prove(known)
}

// ProveNewest returns the log's checkpoint, for [Anchor.Advance] on an anchor
// of size known. It gives [ErrBehind] if the log is smaller than that.
func (l *Log) ProveNewest(known uint64) ([]byte, error) {
	s := l.state.Load()
	if s.size() == 0 || l.foreign.Load() {
		return nil, fmt.Errorf("%w: the log has nothing of this history", ErrBehind)
	}
	return s.place(Proven{number: noBlock}).prove(known)
}

// prove returns the proof of a header, or of the checkpoint alone if its number is noBlock.
func (p placed) prove(known uint64) (proof []byte, err error) {
	whole := true
	at := func(n node) tlog.Hash {
		h, ok := p.lookup(n)
		whole = whole && ok
		return h
	}
	switch {
	case p.number < min(known, maxSize):
		top := peakOver(p.number, min(known, maxSize))
		proof = make([]byte, 0, 1+binary.MaxVarintLen64+(1+top.height)*tlog.HashSize)
		proof = append(binary.AppendUvarint(append(proof, formPath), p.number), p.hash[:]...)
		for height := range top.height {
			h := at(sibling(p.number, height))
			proof = append(proof, h[:]...)
		}
	case p.cp.size < known || p.cp.signers == 0:
		return nil, fmt.Errorf("%w: no signed checkpoint of %d blocks or more is here", ErrBehind, known)
	default:
		proof = p.cp.encode(opening{consistentFrom(known, p.cp.size), p.number}, p.hash, at)
	}
	if !whole {
		return nil, fmt.Errorf("%w: the asker knows %d blocks, and the checkpoint here has %d", ErrBehind, known, p.cp.size)
	}
	return proof, nil
}
