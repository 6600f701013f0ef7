package fetch

import (
	"net/netip"
	"slices"
	"sync"

	"github.com/larchain/tracewell/internal/overlay/transport"
)

// A partialPart is the start of a part's frame, with blobs given by hash, from
// a reply that broke off. It cannot be checked, so only its own sender is asked
// for the rest. A wrong part then still has one author.
type partialPart struct {
	from  sender
	index int
	bytes []byte
}

// partialParts has the partial parts of one run. Its methods are safe for
// concurrent use.
type partialParts struct {
	mu   sync.Mutex
	kept []partialPart // the one that grew last is last
	// head is the start of a long head that has passed its check, so any holder may go on from it.
	head []byte
	// decliners have reset a read that skips, as peers of an earlier release do.
	decliners []netip.AddrPort
}

func (ss *partialParts) add(s partialPart) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	same := func(old partialPart) bool { return old.from == s.from && old.index == s.index }
	if i := slices.IndexFunc(ss.kept, same); len(s.bytes) > transport.MaxDatagram && (i < 0 || len(s.bytes) > len(ss.kept[i].bytes)) {
		ss.kept = latestThatFit(append(slices.DeleteFunc(ss.kept, same), s), func(s partialPart) int { return len(s.bytes) })
	}
}

// startFor returns the bytes of a part that a peer need not send again, which
// may be none.
func (ss *partialParts) startFor(peer transport.Contact, index int) partialPart {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	if slices.Contains(ss.decliners, peer.Addr) {
		return partialPart{}
	} else if index == 0 && ss.head != nil {
		return partialPart{bytes: ss.head}
	}
	for _, s := range ss.kept {
		if s.from.Contact == peer && s.index == index {
			return s
		}
	}
	return partialPart{}
}

func (ss *partialParts) declined(peer netip.AddrPort) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	ss.decliners = append(ss.decliners, peer)
}
