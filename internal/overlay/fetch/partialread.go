package fetch

import (
	"slices"
	"sync"

	"github.com/larchain/tracewell/internal/overlay/transport"
)

// A partialRead is the start of a part's frame, in its named form, from a reply that broke off. It cannot be
// checked, so only its own sender is asked for the rest. A wrong part then still has one author.
type partialRead struct {
	from  sender
	index int
	bytes []byte
}

// partialReads are those of one run. Its methods are safe for concurrent use.
type partialReads struct {
	mu   sync.Mutex
	kept []partialRead // the one that grew last is last
	// head is the start of a long head that has passed its check, so any holder may go on from it.
	head []byte
}

func (ss *partialReads) add(s partialRead) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	same := func(old partialRead) bool { return old.from == s.from && old.index == s.index }
	if i := slices.IndexFunc(ss.kept, same); len(s.bytes) > transport.MaxDatagram && (i < 0 || len(s.bytes) > len(ss.kept[i].bytes)) {
		ss.kept = latestThatFit(append(slices.DeleteFunc(ss.kept, same), s), func(s partialRead) int { return len(s.bytes) })
	}
}

// startFor returns what a peer need not send of a part, which may be the zero partial read.
func (ss *partialReads) startFor(peer transport.Contact, index int) partialRead {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	if index == 0 && ss.head != nil {
		return partialRead{bytes: ss.head}
	}
	for _, s := range ss.kept {
		if s.from.Contact == peer && s.index == index {
			return s
		}
	}
	return partialRead{}
}
