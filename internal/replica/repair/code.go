package repair

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/base/recent"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
)

const (
	// A search for code that finds less than all is made again after a second, and then twice as late each time, up to maxCodeBackoff.
	maxCodeBackoff = 2 * time.Minute
	// codeTimeout brings the longest reply at 50 kbit/s.
	codeTimeout = 30 * time.Second
	// maxDenials bounds those that one search remembers.
	maxDenials = 1 << 14
)

// regainCode fetches the contracts for which the store has set items aside, until ctx ends. A hash proves
// a contract, and it adds no item. So this needs no plan, and goes on in a peer that is full, doubted or retiring.
func (r *Repairer) regainCode(ctx context.Context) {
	var due <-chan time.Time
	for rest := time.Duration(0); ; {
		select {
		case <-ctx.Done():
			return
		case <-r.cfg.Store.CodeLacks():
		case <-due:
		}
		search := codeSearch{r, map[transport.Contact]bool{}, recent.New[denial, bool](maxDenials)}
		whole := true
		for shard, lacking := range r.cfg.Store.LackingCode() {
			mended, err := search.mend(ctx, shard, lacking)
			if whole = whole && mended; err != nil || ctx.Err() != nil {
				break // The store reports its own faults.
			}
		}
		if rest = min(max(2*rest, time.Second), maxCodeBackoff); whole {
			rest, due = 0, nil
		} else {
			due = time.After(beat.Align(rest))
			_ = beat.Sleep(ctx, time.Second) // each further bundle that is set aside wakes it
		}
	}
}

// A codeSearch is one try for all the code that the store lacks. It asks a peer nothing more once a call has failed.
type codeSearch struct {
	*Repairer
	failed map[transport.Contact]bool
	denied *recent.Map[denial, bool]
}

type denial struct {
	peer transport.ID
	hash item.BlobHash
}

// mend asks a shard's likely holders for its code, and then peers anywhere, whose blocks may use the same. It reports whether all is stored.
// It fails if the store takes no more.
func (s codeSearch) mend(ctx context.Context, shard item.Shard, lacking []item.BlobHash) (bool, error) {
	table := s.cfg.Table
	for _, peer := range slices.Concat(table.Nearest(s.cfg.Sharding.Point(shard), 2*item.Copies), table.Nearest(rand.Uint64(), item.Copies)) {
		for q := s.question(peer, lacking); len(q) > 0; q = s.question(peer, lacking) {
			blobs := s.ask(ctx, peer, q)
			if len(blobs) == 0 {
				continue
			}
			if err := s.cfg.Store.PutCode(shard, blobs); err != nil {
				return false, err
			}
			s.service.Changed()
			lacking = slices.DeleteFunc(lacking, func(hash item.BlobHash) bool { return slices.Contains(q[:len(blobs)], hash) })
		}
	}
	return len(lacking) == 0, nil
}

// question returns the next of some blobs that a peer may have.
func (s codeSearch) question(peer transport.Contact, lacking []item.BlobHash) (q wire.Blobs) {
	for i := 0; i < len(lacking) && len(q) < wire.MaxBlobsAsked && !s.failed[peer]; i++ {
		if denied, _ := s.denied.Get(denial{peer.ID, lacking[i]}); !denied {
			q = append(q, lacking[i])
		}
	}
	return q
}

func (s codeSearch) ask(ctx context.Context, peer transport.Contact, q wire.Blobs) []item.Blob {
	ctx, cancel := context.WithTimeout(ctx, codeTimeout)
	defer cancel()
	blobs, err := s.cfg.Fetcher.Blobs(ctx, peer, q)
	if s.failed[peer] = err != nil; len(blobs) == 0 {
		s.denied.Put(denial{peer.ID, q[0]}, true)
	}
	return blobs
}
