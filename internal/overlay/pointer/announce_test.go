package pointer

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

// A stage is one holder, and keepers that it reaches without a network.
type stage struct {
	self  transport.Contact
	table *routing.Table

	mu      sync.Mutex
	shards  []item.Shard
	version uint64
	keepers map[transport.Contact]*Keeper
	cutOff  bool
	hidden  bool
	calls   int
	bytes   int
}

func newStage(t *testing.T, peers int, shards []item.Shard) *stage {
	all := somePeers(rand.New(rand.NewPCG(1, 4)), peers, 1)
	s := &stage{self: all[0], table: tableOf(all[0].ID, all), shards: shards, keepers: map[transport.Contact]*Keeper{}}
	go Holder{ID: s.self.ID, Addr: s.addr, Sharding: sharding, Table: s.table, Store: s}.Announce(t.Context(), s)
	return s
}

func (s *stage) addr() netip.AddrPort {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.hidden {
		return netip.AddrPort{}
	}
	return s.self.Addr
}

func (s *stage) Shards() []item.Shard {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.shards
}

func (s *stage) Version() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.version
}

func (s *stage) Do(ctx context.Context, to transport.Contact, ask transport.Ask) (transport.Reply, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.calls, s.bytes = s.calls+1, s.bytes+len(ask.Body); s.cutOff {
		return transport.Reply{}, transport.ErrTimeout
	}
	if s.keepers[to] == nil {
		s.keepers[to] = NewKeeper(sharding, history.ByAddress)
	}
	return transport.Reply{Body: s.keepers[to].Serve(ctx, transport.Request{From: s.self.Addr, Proved: true, Body: ask.Body}).Body}, nil
}

// change edits the stage, and then lets some time pass.
func (s *stage) change(wait time.Duration, edit func()) {
	s.mu.Lock()
	edit()
	s.version++
	s.mu.Unlock()
	time.Sleep(wait)
	synctest.Wait()
}

// known reports whether every keeper that a client would ask points to the holder.
func (s *stage) known(shard item.Shard) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return !slices.ContainsFunc(Keepers(s.table, sharding, shard), func(c transport.Contact) bool {
		return s.keepers[c] == nil || !slices.Contains(holdersOf(s.keepers[c], shard), s.self)
	})
}

func (s *stage) opposite() item.Shard { return item.Shard(^uint64(s.self.ID) >> (64 - sharding)) }

func TestPointersFollowTheStoreAndOutlastFaults(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t, 1000, nil)
		shard := s.opposite()
		for _, step := range []struct {
			what string
			wait time.Duration
			edit func()
			want bool
		}{
			{"gaining a shard", checkEvery + time.Second, func() { s.shards = []item.Shard{shard} }, true},
			{"a day", 24 * time.Hour, func() {}, true},
			{"a restart of every keeper", renewal + checkEvery, func() { clear(s.keepers) }, true},
			{"a new port", checkEvery + time.Second, func() { s.self.Addr = address(0, 9) }, true},
			{"an hour behind a router", time.Hour, func() { s.hidden = true }, false},
			{"a forwarded port", checkEvery + time.Second, func() { s.hidden = false }, true},
			{"a short outage", renewal, func() { s.cutOff = true }, true},
			{"a long outage", time.Hour, func() {}, false},
			{"its end", renewal + checkEvery, func() { s.cutOff = false }, true},
			{"dropping the shard", renewalsToLive * renewal, func() { s.shards = nil }, false},
		} {
			if s.change(step.wait, step.edit); s.known(shard) != step.want {
				t.Errorf("after %s, the holder is known: %t", step.what, !step.want)
			}
		}
	})
}

func TestAHolderOfEveryShardMakesFewCalls(t *testing.T) {
	for peers, perHour := range map[int]int{240: 15 * 240, 4000: 13 * 4000} {
		synctest.Test(t, func(t *testing.T) {
			s := newStage(t, peers, allShards(sharding))
			time.Sleep(time.Hour)
			synctest.Wait()
			if s.mu.Lock(); s.calls > perHour {
				t.Errorf("%d calls in an hour to %d peers", s.calls, peers)
			}
			t.Logf("%d peers: %d calls in the first hour, of %d bytes each", peers, s.calls, s.bytes/s.calls)
			if s.mu.Unlock(); !s.known(s.opposite()) {
				t.Errorf("among %d peers, the holder is not known", peers)
			}
		})
	}
}

func TestPointersAreSoonBackAfterTheirKeepersRestart(t *testing.T) {
	for _, age := range []time.Duration{10 * time.Second, 24 * time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			s := newStage(t, 1000, nil)
			shard := s.opposite()
			if s.change(age, func() { s.shards = []item.Shard{shard} }); !s.known(shard) {
				t.Fatal("the holder was never known")
			}
			if s.change(4*time.Minute, func() { clear(s.keepers) }); !s.known(shard) {
				t.Errorf("four minutes after a restart at the age of %v, not every keeper knows the only holder", age)
			}
		})
	}
}

// A renewal of them all takes nearly 7 minutes.
func TestThousandsOfKeepersThatRestartAreToldAtFullSpeed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t, 4000, allShards(sharding))
		time.Sleep(5 * time.Minute)
		if s.change(3*time.Minute, func() { clear(s.keepers) }); !s.known(s.opposite()) {
			t.Error("three minutes after the restart, not every keeper knows the only holder")
		}
	})
}
