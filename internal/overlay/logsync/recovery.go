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
	// Once fruitless peers in a row have had nothing new of an epoch, none is asked for recoveryCooldown.
	fruitless        = 16
	recoveryCooldown = time.Hour
	// recoveredEpochs bounds the epochs that are in memory, at 16 KB each, of the store's and of others'.
	recoveredEpochs = 8
)

// RecoveredHashes are the header hashes of an epoch that stored items show, with zeros for the rest.
type RecoveredHashes = [history.EpochSize][32]byte

// An epochRecovery puts together an epoch that no log has, from the items that peers hold of it.
type epochRecovery struct {
	search func(epoch uint64) *RecoveredHashes

	mu         sync.Mutex
	searching  bool
	searchedAt time.Time
	own        *recent.Map[uint64, searched]
	gathered   *recent.Map[uint64, *gathering]
}

type searched struct {
	hashes *RecoveredHashes
	at     time.Time
}

// A gathering is what others have said of an epoch. The latest word counts, so no liar's stays.
type gathering struct {
	hashes    RecoveredHashes
	fruitless int
	restUntil time.Time
}

func newEpochRecovery(search func(uint64) *RecoveredHashes) *epochRecovery {
	return &epochRecovery{search: search, own: recent.New[uint64, searched](recoveredEpochs), gathered: recent.New[uint64, *gathering](recoveredEpochs)}
}

// stored returns what the node's own items show of an epoch, or nil if it has none or cannot look just now.
func (g *epochRecovery) stored(epoch uint64) *RecoveredHashes {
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

// recoverHashes asks a peer what it knows of one missing epoch, and has the log try all that is known of it.
func (g *epochRecovery) recoverHashes(ctx context.Context, c routing.Caller, from transport.Contact, log *history.Log) {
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
	var theirs RecoveredHashes
	if r, err := (request{kind: TypeRecoveredHashes, number: epoch}).call(ctx, c, from, 0, 1+32*history.EpochSize); err == nil {
		copy(theirs[:], history.ReadHashes(r))
	}
	g.mu.Lock()
	if so.fruitless++; overlay(&so.hashes, &theirs) {
		so.fruitless = 0
	} else if so.fruitless >= fruitless {
		so.fruitless, so.restUntil = 0, time.Now().Add(recoveryCooldown)
	}
	guess := so.hashes
	g.mu.Unlock()
	if own != nil {
		overlay(&guess, own)
	}
	log.Rebuild(epoch, &guess)
}

// gathering returns that of an epoch, or nil while it rests.
func (g *epochRecovery) gathering(epoch uint64) *gathering {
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
func overlay(onto, known *RecoveredHashes) (changed bool) {
	for i, h := range known {
		if h != [32]byte{} && h != onto[i] {
			onto[i], changed = h, true
		}
	}
	return changed
}
