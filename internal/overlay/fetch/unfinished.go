package fetch

import (
	"bytes"
	"cmp"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
)

const (
	// minUnfinished is the shortest start of an item that is kept, which bounds their number.
	minUnfinished = 16 << 10
	// maxSenders bounds those that are remembered of one start.
	maxSenders = 4 * item.Copies
)

// Unfinished keeps the starts of items whose batches broke off, up to the size of one
// reply in all, so that pulls which each make progress end with the item. It is safe for concurrent use.
type Unfinished struct {
	mu     sync.Mutex
	starts []*itemStart
}

// An itemStart is a partial read, on which all its senders agree as far as each has come.
type itemStart struct {
	wire.PartialRead
	// stretches are in order of their ends. Each stays of use when a liar has added to it.
	stretches []stretch
	expiry    *time.Timer
}

// A stretch is how far one sender has come, and the speed at which it last added anything, in bytes a second.
type stretch struct {
	sender netip.AddrPort
	end    int
	speed  float64
}

// For returns the partial reads of wanted items that a source is to be told of, the longest last. Its own come before others'.
func (u *Unfinished) For(source netip.AddrPort, wanted func(item.Item) bool) []wire.PartialRead {
	u.mu.Lock()
	defer u.mu.Unlock()
	var own, others []wire.PartialRead
	for _, s := range u.starts {
		if !wanted(item.Item{Key: s.Key, Block: s.Block}) {
			continue
		}
		for _, sent := range s.stretches {
			if part := (wire.PartialRead{Key: s.Key, Block: s.Block, Bytes: s.Bytes[:sent.end]}); sent.sender == source {
				own = append(own, part)
			} else {
				others = append(others, part)
			}
		}
	}
	byLength := func(partialReads []wire.PartialRead) []wire.PartialRead {
		slices.SortFunc(partialReads, func(a, b wire.PartialRead) int { return len(a.Bytes) - len(b.Bytes) })
		return partialReads
	}
	all := append(byLength(others), byLength(own)...)
	return byLength(all[max(len(all)-wire.MaxBookmarks, 0):])
}

// Keep takes a partial read from a pull that has lasted some time, and returns how much further it goes than any before.
// Where room is short, what came fastest goes: it is the cheapest to get again, and so is a flood of junk.
func (u *Unfinished) Keep(source netip.AddrPort, partialRead wire.PartialRead, took time.Duration) (added int) {
	if len(partialRead.Bytes) < minUnfinished {
		return 0
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	kept, end := &itemStart{PartialRead: partialRead}, len(partialRead.Bytes)
	u.drop(kept.absorb)
	added = end
	for _, sent := range kept.stretches {
		added = min(added, max(end-sent.end, 0))
	}
	kept.note(stretch{source, end, float64(added) / max(took, time.Millisecond).Seconds()})
	kept.expiry = time.AfterFunc(keepLeftovers, func() {
		u.mu.Lock()
		defer u.mu.Unlock()
		u.drop(kept.is)
	})
	for u.starts = append(u.starts, kept); u.size() > transport.MaxReply; {
		s := slices.MaxFunc(u.starts, func(a, b *itemStart) int { return cmp.Compare(a.last().speed, b.last().speed) })
		if s.stretches = s.stretches[:len(s.stretches)-1]; len(s.stretches) == 0 {
			u.drop(s.is)
		} else {
			s.Bytes = slices.Clone(s.Bytes[:s.last().end])
		}
	}
	return added
}

// Forget drops the partial reads of an item that has come.
func (u *Unfinished) Forget(key item.Key) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.drop(func(s *itemStart) bool { return s.Key == key })
}

func (u *Unfinished) drop(match func(*itemStart) bool) {
	u.starts = slices.DeleteFunc(u.starts, func(s *itemStart) bool {
		if !match(s) {
			return false
		}
		s.expiry.Stop()
		s.Bytes = nil // a stopped timer may be kept for a while
		return true
	})
}

func (u *Unfinished) size() (bytes int) {
	for _, s := range u.starts {
		bytes += len(s.Bytes)
	}
	return bytes
}

func (s *itemStart) is(other *itemStart) bool { return s == other }

func (s *itemStart) last() stretch { return s.stretches[len(s.stretches)-1] }

// absorb takes in another start, if one begins with the other.
func (s *itemStart) absorb(other *itemStart) bool {
	switch {
	case s.Key != other.Key || s.Block != other.Block:
		return false
	case bytes.HasPrefix(other.Bytes, s.Bytes):
		s.Bytes = other.Bytes
	case !bytes.HasPrefix(s.Bytes, other.Bytes):
		return false
	}
	s.stretches = append(s.stretches, other.stretches...)
	return true
}

// note adds a stretch, and keeps the longest of each sender.
func (s *itemStart) note(sent stretch) {
	all := slices.Concat(s.stretches, []stretch{sent})
	slices.SortStableFunc(all, func(a, b stretch) int { return b.end - a.end })
	s.stretches = nil
	for _, next := range all {
		if len(s.stretches) < maxSenders && !slices.ContainsFunc(s.stretches, func(kept stretch) bool { return kept.sender == next.sender }) {
			s.stretches = slices.Insert(s.stretches, 0, next)
		}
	}
}
