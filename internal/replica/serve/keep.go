package serve

import (
	"context"
	"errors"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/store"
)

const (
	// Any peer can ask a peer to be a cache. So it fetches one copy at a time, within twice fillTimeout, and then rests for fillPause.
	fillTimeout = 4 * time.Second
	fillPause   = 250 * time.Millisecond
	// searchBytes is more than the answers of a search that finds nothing.
	searchBytes = 16 << 10
)

var errTooLargeToKeep = errors.New("the copy would take more memory than the whole cache")

// A filling is the fetch of a copy for the cache.
type filling struct {
	wire.Keep
	done, rested chan struct{}
	// askers brings the search those who want the copy. Any may have the last one, where no search would look.
	askers chan netip.AddrPort
}

// keep has the peer be a cache, if it can. It fetches only for a host that it knows to have a peer.
func (s *Server) keep(ctx context.Context, want wire.Keep, asker netip.AddrPort) wire.Status {
	for tried := false; !s.has(want); {
		if tried || ctx.Err() != nil || !s.cfg.Table.HasHost(asker.Addr()) {
			return wire.StatusNotHere
		}
		f := s.startFilling(want)
		if f.Key != want.Key {
			return wire.StatusBusy
		}
		select {
		case f.askers <- asker:
		default: // it has plenty
		}
		tried = f.Parts >= want.Parts
		next := f.done
		if !tried {
			next = f.rested
		}
		select {
		case <-next:
		case <-ctx.Done():
		}
	}
	return wire.StatusOffer
}

func (s *Server) has(want wire.Keep) bool {
	return s.cache.get(want.Key, want.Parts) != nil || s.cfg.View(want.Key, store.Want{To: 1}, func(*item.Record, []int) {}) == nil
}

// startFilling returns the filling that is under way or resting, or else a new one.
func (s *Server) startFilling(want wire.Keep) *filling {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.filling == nil {
		f := &filling{want, make(chan struct{}), make(chan struct{}), make(chan netip.AddrPort, item.Copies)}
		s.filling = f
		s.tasks.Go(func() {
			s.fill(want, f.askers)
			close(f.done)
			_ = beat.Sleep(s.ctx, fillPause) // it ends early only as the server closes
			s.mu.Lock()
			defer s.mu.Unlock()
			s.filling = nil
			close(f.rested)
		})
	}
	return s.filling
}

// fill fetches a copy. The wait for a holder's line and the transfer each have fillTimeout: a copy that is cut off has taken that line for nothing.
func (s *Server) fill(want wire.Keep, askers <-chan netip.AddrPort) {
	ctx, cancel := context.WithTimeout(s.ctx, 2*fillTimeout)
	defer cancel()
	unbegun := time.AfterFunc(fillTimeout, cancel)
	defer unbegun.Stop()
	var size atomic.Int64
	result, err := s.cfg.Fetcher.Get(ctx, fetch.Want{Key: want.Key, Parts: want.Parts, ForCache: true, Sources: askers, Room: func(bytes int) error {
		if total := size.Add(int64(bytes)); total > cacheBytes {
			return errTooLargeToKeep
		} else if total > searchBytes {
			unbegun.Stop()
		}
		return nil
	}})
	if err != nil {
		return
	}
	it := item.Item{Key: want.Key, Block: result.Header.Number(), Parts: result.Parts}
	if len(it.Parts) == result.Check.Parts() {
		want.Parts = item.MaxParts
	}
	s.cache.put(it.Pack(result.Header.Stub(), item.Blob.Pack), want.Parts)
}
