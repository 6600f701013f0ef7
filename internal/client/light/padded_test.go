package light_test

import (
	"context"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/base/budget"
	"github.com/larchain/tracewell/internal/client/light"
	"github.com/larchain/tracewell/internal/lab/longtest"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/proof/item"
)

// A scale notes the size of a long answer that a client has had in memory.
type scale struct {
	banList
	bytes atomic.Int64
}

func (s *scale) Consumed(_ context.Context, c fetch.Consumption) {
	if size := int64(item.Size([]item.Part{c.Part})); size > 2*item.MaxBlobSize {
		s.bytes.Store(size)
	}
}

func TestAHolderCannotChooseTheSizeOfAnAnswer(t *testing.T) {
	for name, pad := range map[string]item.Part{
		"data":            {Data: make([]byte, 200_000)},
		"blobs that pack": {Blobs: slices.Repeat([]item.Blob{item.NewBlob(make([]byte, item.MaxBlobSize))}, 30)},
	} {
		onWAN(t, func(t *testing.T, w world) {
			for _, peer := range w.Peers[:item.Copies-1] {
				peer.Pads.Store(&pad)
			}
			conn, err := w.sim.Listen(netip.MustParseAddrPort("127.9.1.1:1"), netsim.Client)
			must(t, err)
			s := new(scale)
			client := light.New(light.Config{Root: w.Root, Conn: conn, Observer: s})
			defer client.Close()
			for _, p := range w.Peers {
				p.Crowded.Store(p.Pads.Load() == nil)
				defer time.AfterFunc(2*time.Second, func() { p.Crowded.Store(false) }).Stop()
			}
			w.wantArchives(t, prove(t, client, query.Question{Block: 9, Address: w.Archive.Funded()[0]}))
			if s.bytes.Load() > 0 {
				t.Errorf("padded with %s, an answer for a balance took %d bytes", name, s.bytes.Load())
			}
			for i, peer := range w.Peers {
				if _, banned := s.Load(peer.ID); banned && peer.Pads.Load() == nil {
					t.Errorf("honest peer %d is banned", i)
				}
			}
		})
	}
}

// A till counts the fetches that follow a request's end, and those of them that no budget pays for.
type till struct {
	fetch.Unobserved
	ended         atomic.Bool
	later, unpaid atomic.Int32
}

func (o *till) Fetched(ctx context.Context, _ item.Key, _ fetch.Timing, _ error) {
	if task := budget.From(ctx); o.ended.Load() {
		if o.later.Add(1); task == nil || task.Err() != nil {
			o.unpaid.Add(1)
		}
	}
}

func TestAuditsAreWithinTheBudgetOfTheirRequests(t *testing.T) {
	longtest.Skip(t)
	onWAN(t, func(t *testing.T, w world) {
		for i, peer := range w.Peers {
			peer.Misleads.Store(i%3 == 0)
		}
		o, shared := new(till), budget.New(2, 64<<20)
		for i := range byte(40) { // each client soon bans the liars that are near it
			conn, err := w.sim.Listen(netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 9, 1, i + 1}), 1), netsim.Client)
			must(t, err)
			client := light.New(light.Config{Root: w.Root, Conn: conn, Observer: o})
			defer client.Close()
			ctx, task := shared.Start(t.Context(), "", time.Now().Add(timeout))
			ctx, cancel := context.WithTimeout(ctx, timeout)
			_, err = query.Prove(ctx, client, query.Question{Block: 19, Address: larchain.Address{i}})
			cancel()
			task.End()
			must(t, err)
			o.ended.Store(true)
			time.Sleep(2 * timeout)
			o.ended.Store(false)
		}
		if o.later.Load() == 0 || o.unpaid.Load() > 0 || shared.Load() != (budget.Load{}) {
			t.Errorf("%d of the audits' %d fetches were unpaid, and they left %+v", o.unpaid.Load(), o.later.Load(), shared.Load())
		}
	})
}
