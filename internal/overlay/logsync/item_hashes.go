package logsync

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/base/recent"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/history"
)

const (
	// A store is searched for an epoch's hashes at most once in searchGap, and the result serves for searchLife.
	searchGap  = 2 * time.Second
	searchLife = 5 * time.Minute
	// Once fruitless peers in a row have had no new hash of an epoch, no peer
	// is asked about that epoch for rebuildBackoff.
	fruitless      = 16
	rebuildBackoff = time.Hour
	// cachedEpochs bounds the epochs that each of an [epochRebuilder]'s two
	// caches holds, at 16 KB an epoch.
	cachedEpochs = 8
)

// ItemHashes are the header hashes of an epoch that stored items show, with zeros for the rest.
type ItemHashes = [history.EpochSize][32]byte

// An epochRebuilder recovers the header hashes of an epoch that no log has,
// from the items of that epoch that peers still store.
type epochRebuilder struct {
	search func(epoch uint64) *ItemHashes

	mu         sync.Mutex
	searching  bool
	searchedAt time.Time
	own        *recent.Map[uint64, searched]
	gathered   *recent.Map[uint64, *gathering]
}

type searched struct {
	hashes *ItemHashes
	at     time.Time
}

// A gathering is what others have said of an epoch. The latest word counts, so no liar's stays.
type gathering struct {
	hashes    ItemHashes
	fruitless int
	restUntil time.Time
}

func newEpochRebuilder(search func(uint64) *ItemHashes) *epochRebuilder {
	return &epochRebuilder{search: search, own: recent.New[uint64, searched](cachedEpochs), gathered: recent.New[uint64, *gathering](cachedEpochs)}
}

// stored returns what the node's own items show of an epoch, or nil if it has none or cannot look just now.
func (g *epochRebuilder) stored(epoch uint64) *ItemHashes {
	g.mu.Lock()
	last, _ := g.own.Get(epoch)
	if g.search == nil || time.Since(last.at) < searchLife || g.searching || time.Since(g.searchedAt) < searchGap {
		g.mu.Unlock()
		return last.hashes
	}
	g.searching = true
	g.mu.Unlock()
	hashes := g.search(epoch)
	g.mu.Lock()
	defer g.mu.Unlock()
	g.searching, g.searchedAt = false, time.Now()
	g.own.Put(epoch, searched{hashes, g.searchedAt})
	return hashes
}

// rebuild asks a peer for its [ItemHashes] of one missing epoch, merges them
// with this node's own and those gathered before, and gives the result to
// [history.Log.Rebuild].
func (g *epochRebuilder) rebuild(ctx context.Context, c routing.Caller, from transport.Contact, log *history.Log) {
	missing := log.Missing()
	if g.search == nil || len(missing) == 0 {
		return
	}
	epoch := missing[rand.IntN(len(missing))]
	so := g.gathering(epoch)
	if so == nil {
		return
	}
	own := g.stored(epoch)
	if own != nil && log.Rebuild(epoch, own) {
		return
	}
	var theirs ItemHashes
	if r, err := (request{kind: TypeItemHashes, number: epoch}).call(ctx, c, from, 0, 1+32*history.EpochSize); err == nil {
		copy(theirs[:], history.ReadHashes(r))
	}
	g.mu.Lock()
	if so.fruitless++; overlay(&so.hashes, &theirs) {
		so.fruitless = 0
	} else if so.fruitless >= fruitless {
		so.fruitless, so.restUntil = 0, time.Now().Add(rebuildBackoff)
	}
	guess := so.hashes
	g.mu.Unlock()
	if own != nil {
		overlay(&guess, own)
	}
	log.Rebuild(epoch, &guess)
}

// gathering returns that of an epoch, or nil while it rests.
func (g *epochRebuilder) gathering(epoch uint64) *gathering {
	g.mu.Lock()
	defer g.mu.Unlock()
	so, ok := g.gathered.Get(epoch)
	if !ok {
		so = &gathering{}
		g.gathered.Put(epoch, so)
	}
	if time.Now().Before(so.restUntil) {
		return nil
	}
	return so
}

// overlay copies the hashes that are known, and reports whether that has changed any.
func overlay(onto, known *ItemHashes) (changed bool) {
	for i, h := range known {
		if h != [32]byte{} && h != onto[i] {
			onto[i], changed = h, true
		}
	}
	return changed
}
