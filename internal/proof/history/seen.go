package history

import (
	"golang.org/x/mod/sumdb/tlog"

	"github.com/larchain/tracewell/internal/base/recent"
)

// seenNodes is room for the paths of a few thousand scattered blocks.
const seenNodes = 1 << 15

// Seen holds proofs against each other, for a reader that checks each one against the pin alone. It remembers
// the nodes past the pin that they show, and so finds two histories wherever both show the same node.
// It is not safe for concurrent use.
type Seen struct {
	pin, size uint64
	nodes     *recent.Map[node, tlog.Hash]
	conflict  error
}

// NewSeen returns a Seen that knows only the pin.
func NewSeen(pin Anchor) *Seen {
	return &Seen{pin: pin.Size(), size: pin.Size(), nodes: recent.New[node, tlog.Hash](seenNodes)}
}

// Size returns the size of the largest checkpoint.
func (s *Seen) Size() uint64 { return s.size }

// AddCheckpoint takes in a signed checkpoint. After one [ErrConflict], that is the error for all that
// rests on signatures: a later proof of the second history need share no node with the first.
func (s *Seen) AddCheckpoint(a Anchor) error {
	return s.add(a.cp.size, peaks(a.cp.size), a.cp.peak)
}

// AddHeader takes in a header from [Anchor.VerifyPortable], whose checkpoint is signed. It
// fails as [Seen.AddCheckpoint] does, unless the pin covers the block.
func (s *Seen) AddHeader(p Proven) error {
	nodes := peaks(p.under.size)
	for height := range p.path {
		nodes = append(nodes, node{height, p.number >> height}, sibling(p.number, height))
	}
	if err := s.add(p.under.size, nodes, p.lookup); p.number >= s.pin {
		return err
	}
	return nil
}

func (s *Seen) add(size uint64, nodes []node, lookup func(node) (tlog.Hash, bool)) error {
	for _, n := range nodes {
		if n.end() <= s.pin || s.conflict != nil {
			continue
		}
		shown, _ := lookup(n)
		if known, ok := s.nodes.Get(n); ok && known != shown {
			s.conflict = twoVersions(n)
		}
		s.nodes.Put(n, shown)
	}
	if s.conflict == nil {
		s.size = max(s.size, size)
	}
	return s.conflict
}
