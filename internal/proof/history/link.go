package history

import (
	"fmt"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/larchain/tracewell/internal/base/codec"
)

// Unlinked is the error for a sound proof of a block below the pin whose checkpoint is too old for its path
// to reach the pin. The rest of that path is the link, and consists of later blocks' hashes.
// [Anchor.VerifyAll] also gives it for a block past the pin: see [Unlinked.PastPin]. It matches [ErrBehind]: the sender has not lied.
type Unlinked struct {
	pin    *checkpoint
	header Proven // under the proof's own checkpoint
	signed bool   // a quorum's signatures on that have been checked
}

// through returns the header of a proof that agrees with the pin, unless it is below the pin and stops short of it.
func (o *opened) through(pin Anchor, signed bool) (Proven, error) {
	header := o.proven(pin.policy)
	if o.block < pin.Size() && peakOver(o.block, pin.Size()).end() > o.size {
		return Proven{}, &Unlinked{pin.cp, header, signed}
	}
	return header, nil
}

// PastPin reports that the block is past the pin, and that its proof does not show the pin. Only [Unlinked.Match] can complete it.
func (u *Unlinked) PastPin() bool { return u.Block() >= u.pin.size }

func (u *Unlinked) Error() string {
	if u.PastPin() {
		return fmt.Sprintf("the proof of block %d does not show the pin at block %d, so it may be of another chain", u.Block(), u.pin.size-1)
	}
	return fmt.Sprintf("the proof of block %d ends at block %d, and does not reach the pin at block %d", u.Block(), u.Size()-1, u.pin.size-1)
}

// Unwrap returns [ErrBehind].
func (u *Unlinked) Unwrap() error { return ErrBehind }

// Block returns the number of the block that the proof is about.
func (u *Unlinked) Block() uint64 { return u.header.number }

// Size returns the size of the proof's checkpoint. The proof reaches every pin that is no larger.
func (u *Unlinked) Size() uint64 { return u.header.under.size }

// Signed returns the header on the attesters' word alone. It is false if no signatures have been checked.
func (u *Unlinked) Signed() (Proven, bool) {
	if !u.signed {
		return Proven{}, false
	}
	return u.header, true
}

// A Gap names a link: the path from the node of some height over a block, up to the peak of a pin of some size.
type Gap struct {
	Block  uint64
	Height int
	Pin    uint64
}

// Gap returns the link that the proof lacks.
func (u *Unlinked) Gap() Gap { return Gap{u.Block(), len(u.header.path), u.pin.size} }

// nodes lists what a link holds: the node where it starts, and then each sibling, lowest first.
func (g Gap) nodes() []node {
	nodes := []node{{g.Height, g.Block >> g.Height}}
	for height := g.Height; height < peakOver(g.Block, g.Pin).height; height++ {
		nodes = append(nodes, sibling(g.Block, height))
	}
	return nodes
}

// ProveLink returns a link for [Unlinked.VerifyLink], or [ErrBehind].
func (l *Log) ProveLink(g Gap) ([]byte, error) {
	if g.Block >= g.Pin || g.Pin > maxSize || g.Height < 0 || g.Height > peakOver(g.Block, g.Pin).height || l.foreign.Load() {
		return nil, fmt.Errorf("%w: no such link is here", ErrBehind)
	}
	s := l.state.Load()
	from := placed{lookup: s.lookup}
	if g.Height < epochHeight {
		var err error
		if from, err = l.find(s, g.Block); err != nil {
			return nil, err
		}
	}
	var link []byte
	for _, n := range g.nodes() {
		h, ok := from.lookup(n)
		if !ok && n.height < len(from.path) && n.covers(g.Block) {
			h, ok = climb(g.Block, from.hash, from.path[:n.height]), true
		}
		if !ok {
			return nil, fmt.Errorf("%w: the hash of blocks %d to %d is not here", ErrBehind, n.start(), n.end()-1)
		}
		link = append(link, h[:]...)
	}
	return link, nil
}

// VerifyLink completes the proof with a link. One that misses the pin is [ErrInvalid] and [ErrMissed]. If the link is
// true and the proof is not, the error is [ErrConflict], or [ErrOffPin] for a proof that nobody has signed.
func (u *Unlinked) VerifyLink(link []byte) (Proven, error) {
	g, r := u.Gap(), codec.NewReader(link)
	start := tlog.Hash(r.Hash())
	top, linked := start, Proven{u.Block(), u.header.hash, slices.Clone(u.header.path), u.pin, u.header.chainID, u.header.unsignedID}
	for _, n := range g.nodes()[1:] {
		h := r.Hash()
		if linked.path = append(linked.path, h); n.index&1 == 1 {
			top = tlog.NodeHash(top, h)
		} else {
			top = tlog.NodeHash(h, top)
		}
	}
	if err := r.Finish(); err != nil {
		return Proven{}, fmt.Errorf("%w: the link of block %d: %w", ErrInvalid, g.Block, err)
	}
	if want, _ := u.pin.peak(peakOver(g.Block, g.Pin)); top != want {
		return Proven{}, fmt.Errorf("%w: the link of block %d %w", ErrInvalid, g.Block, ErrMissed)
	}
	if start != climb(g.Block, u.header.hash, u.header.path) {
		return Proven{}, u.forked(g.nodes()[0])
	}
	return linked, nil
}

// Match completes the proof with the same block's header, which has been proved through the pin.
// If the two differ, it fails as [Unlinked.VerifyLink] does.
func (u *Unlinked) Match(pinned Proven) (Proven, error) {
	if pinned.number != u.Block() || pinned.hash != u.header.hash {
		return Proven{}, u.forked(leaf(u.Block()))
	}
	return pinned, nil
}

// Neighbour returns a later block whose proof shows the node at which this one stops: the last block under
// that node's sibling. Its proof reaches higher than this one, so a chain of neighbours is no longer than a path.
func (u *Unlinked) Neighbour() uint64 { return sibling(u.Block(), len(u.header.path)).end() - 1 }

// Join completes the proof with the header of its [Unlinked.Neighbour], which has been proved through the pin.
// The result rests on the pin. If the two contradict each other, it fails as [Unlinked.VerifyLink] does.
func (u *Unlinked) Join(neighbour Proven) (Proven, error) {
	if neighbour.under == nil || neighbour.number != u.Neighbour() {
		return Proven{}, fmt.Errorf("%w: block %d does not link block %d", ErrInvalid, neighbour.number, u.Block())
	}
	start := u.Gap().nodes()[0]
	if h, ok := neighbour.lookup(start); !ok || h != climb(u.Block(), u.header.hash, u.header.path) {
		return Proven{}, u.forked(start)
	}
	joined := Proven{number: u.Block(), hash: u.header.hash, path: slices.Clone(u.header.path), under: u.pin, chainID: u.header.chainID, unsignedID: u.header.unsignedID}
	for _, n := range u.Gap().nodes()[1:] {
		h, _ := neighbour.lookup(n)
		joined.path = append(joined.path, h)
	}
	if want, _ := u.pin.peak(peakOver(u.Block(), u.pin.size)); climb(u.Block(), joined.hash, joined.path) != want {
		return Proven{}, fmt.Errorf("%w: block %d has not been proved through the pin", ErrInvalid, neighbour.number)
	}
	return joined, nil
}

func (u *Unlinked) forked(n node) error {
	if !u.signed {
		return fmt.Errorf("%w: the pin has another version of blocks %d to %d", ErrOffPin, n.start(), n.end()-1)
	}
	return twoVersions(n)
}
