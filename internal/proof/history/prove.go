package history

import (
	"encoding/binary"
	"fmt"

	"golang.org/x/mod/sumdb/tlog"
)

// Check verifies a stub, from another peer or from disk. The result's stub is
// complete if the block's epoch has closed. [ErrBehind] means that the block is
// newer than the log, or that the stub is short and its epoch is not kept here.
func (l *Log) Check(block uint64, stub Stub) (Proven, error) {
	return l.check(l.state.Load(), block, stub, false)
}

// check is Check at one state. If own is set, the stub is of an item that is
// held here, so an epoch that would complete it is worth fetching.
func (l *Log) check(s *state, block uint64, stub Stub, own bool) (Proven, error) {
	p, err := stub.parse(block)
	if err != nil {
		return Proven{}, err
	}
	index := block / EpochSize
	if len(p.path) > 0 && index < s.roots.leaves {
		if climb(block, p.hash, p.path) != s.epochRoot(index) {
			return Proven{}, fmt.Errorf("%w: the stub of block %d misses its epoch's root", ErrInvalid, block)
		}
		return p, nil
	}
	kept, err := l.header(s, block)
	if err != nil {
		if own && block < s.size() {
			l.shelf.miss(index)
		}
		return Proven{}, err
	}
	if kept.hash != p.hash {
		return Proven{}, fmt.Errorf("%w: block %d has another header", ErrInvalid, block)
	}
	return kept, nil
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
	p := Proven{number: block, hash: e.headers[block%EpochSize]}
	if e.closed() {
		p.path = make([]tlog.Hash, epochHeight)
		for height := range p.path {
			p.path[height] = e.at(sibling(block, height))
		}
	}
	return p, nil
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
	s := l.state.Load()
	p, err := l.check(s, block, stub, true)
	if err != nil {
		return nil, err
	}
	at := func(n node) tlog.Hash {
		if n.height < len(p.path) && n == sibling(block, n.height) {
			return p.path[n.height]
		}
		return s.at(n)
	}
	if block >= known {
		return s.proveCheckpoint(known, block, p.hash, at)
	}
	top := peakOver(block, min(known, maxSize))
	if top.end() > s.size() {
		return nil, fmt.Errorf("%w: the asker knows %d blocks, and this log %d", ErrBehind, known, s.size())
	}
	b := make([]byte, 0, 1+binary.MaxVarintLen64+(1+top.height)*tlog.HashSize)
	b = append(binary.AppendUvarint(append(b, formPath), block), p.hash[:]...)
	for height := range top.height {
		h := at(sibling(block, height))
		b = append(b, h[:]...)
	}
	return b, nil
}

// ProveNewest returns the log's checkpoint, for [Anchor.Advance] on an anchor
// of size known. It gives [ErrBehind] if the log is smaller than that.
func (l *Log) ProveNewest(known uint64) ([]byte, error) {
	s := l.state.Load()
	return s.proveCheckpoint(known, noBlock, [32]byte{}, s.at)
}

func (s *state) proveCheckpoint(known, block uint64, header [32]byte, at func(node) tlog.Hash) ([]byte, error) {
	c := s.anchor.cp
	if s.size() < max(known, 1) || c.signers == 0 {
		return nil, fmt.Errorf("%w: no signed checkpoint of %d blocks or more is here", ErrBehind, known)
	}
	return c.encode(opening{consistentFrom(known, c.size), block}, header, at), nil
}
