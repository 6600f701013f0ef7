package history

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/mod/sumdb/tlog"
)

// A view is the part of one history's tree that every [Log] keeps in memory.
type view struct {
	roots  tree  // over the roots of the closed epochs
	closed epoch // the last of those, if any
	open   epoch // the rest, perhaps empty
}

func (v *view) size() uint64 { return v.roots.leaves*EpochSize + uint64(len(v.open.headers)) }

// recent returns an epoch, if it is one of the two whose leaves the view has.
func (v *view) recent(index uint64) (epoch, bool) {
	if index == v.roots.leaves {
		return v.open, true
	}
	return v.closed, index+1 == v.roots.leaves
}

func (v *view) lookup(n node) (tlog.Hash, bool) {
	if n.end() > v.size() {
		return tlog.Hash{}, false
	}
	if n.height >= epochHeight {
		return v.roots.at(node{n.height - epochHeight, n.index}), true
	}
	if e, ok := v.recent(n.start() / EpochSize); ok {
		return e.at(n), true
	}
	return tlog.Hash{}, false
}

// at returns the hash of a node that the view is known to have.
func (v *view) at(n node) tlog.Hash {
	h, _ := v.lookup(n)
	return h
}

func (v *view) epochRoot(index uint64) tlog.Hash { return v.roots.at(leaf(index)) }

// hasEpoch reports whether e is the whole of one of the view's closed epochs.
func (v *view) hasEpoch(index uint64, e epoch) bool {
	return index < v.roots.leaves && e.closed() && e.root() == v.epochRoot(index)
}

func (v *view) epochRoots(first uint64, count int) ([][32]byte, error) {
	if err := within(first, count, v.roots.leaves); err != nil {
		return nil, err
	}
	roots := make([][32]byte, count)
	for i := range roots {
		roots[i] = v.epochRoot(first + uint64(i))
	}
	return roots, nil
}

// extend returns the view of a checkpoint that is no smaller than v, with what
// v lacks read from feed. It leaves v's memory alone.
func (v *view) extend(ctx context.Context, feed Feed, c *checkpoint) (view, error) {
	next := view{roots: v.roots.clipped()}
	closed := c.size / EpochSize
	// The root of the last closed epoch follows from its leaves.
	if have := v.roots.leaves; have+1 < closed {
		roots, err := read(ctx, feed.EpochRoots, have, closed-1)
		if err != nil {
			return view{}, err
		}
		for _, h := range roots {
			next.roots = next.roots.grow(h)
		}
	}
	var err error
	if closed > 0 {
		if next.closed, err = v.readEpoch(ctx, feed, closed-1, closed*EpochSize); err != nil {
			return view{}, err
		}
		if next.roots.leaves < closed {
			next.roots = next.roots.grow(next.closed.root())
		}
	}
	if next.open, err = v.readEpoch(ctx, feed, closed, c.size); err != nil {
		return view{}, err
	}
	if c.agrees(next.lookup) != nil {
		return view{}, fmt.Errorf("%w: the headers do not lead to the checkpoint of size %d", ErrInvalid, c.size)
	}
	return next, nil
}

// readEpoch returns an epoch's leaves below block end, reading those that v lacks.
func (v *view) readEpoch(ctx context.Context, feed Feed, index, end uint64) (epoch, error) {
	e, ok := v.recent(index)
	if !ok {
		e = epoch{}
	}
	e = epoch{slices.Clip(e.headers), e.tree.clipped()}
	headers, err := read(ctx, feed.HeaderHashes, index*EpochSize+uint64(len(e.headers)), end)
	return e.grow(headers), err
}

// read returns the hashes from first up to end, from one of a feed's methods.
func read(ctx context.Context, method func(context.Context, uint64, int) ([][32]byte, error), first, end uint64) ([][32]byte, error) {
	if first == end {
		return nil, nil
	}
	hashes, err := method(ctx, first, int(end-first))
	if err != nil {
		return nil, err
	}
	if uint64(len(hashes)) != end-first {
		return nil, fmt.Errorf("%w: got %d hashes, not %d", ErrInvalid, len(hashes), end-first)
	}
	return hashes, nil
}
