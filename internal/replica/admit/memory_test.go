package admit

import (
	"context"
	"errors"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/store"
)

// A stuckReads is a store whose reads wait for the disk to wake.
type stuckReads struct {
	Store
	rec   *item.Record
	awake chan struct{}
	begun atomic.Int32
}

func (s *stuckReads) View(_ item.Key, want store.Want, use func(*item.Record, []int)) error {
	if want.To > 0 {
		s.begun.Add(1)
		<-s.awake
	}
	use(s.rec, nil)
	return nil
}

func TestPullsWaitForAStuckDiskWithEmptyHands(t *testing.T) {
	simulate(t, func(w *world) {
		const patient, hasty = 40, 60
		stuck := &stuckReads{rec: w.bundles[1], awake: make(chan struct{})}
		h := w.holder(func(c *Config) { c.Store, c.Log = stuck, w.log }, nil)
		ask := transport.Ask{Body: encodePull([]entry{{key: stuck.rec.Key}})}
		var pulls sync.WaitGroup
		for i := range patient + hasty {
			e := w.sender(nil).endpoint
			pulls.Go(func() {
				timeout := time.Minute
				if i >= patient {
					timeout = time.Second
				}
				ctx, cancel := context.WithTimeout(context.Background(), timeout)
				defer cancel()
				if reply, err := e.Do(ctx, h.Contact, ask); i < patient && (err != nil || len(reply.Body) == 0) {
					t.Errorf("a patient pull got %d bytes: %v", len(reply.Body), err)
				}
			})
			time.Sleep(time.Millisecond)
		}
		time.Sleep(2 * time.Second)
		if begun := stuck.begun.Load(); begun != parallelReplies {
			t.Errorf("%d pulls are reading at once", begun)
		}
		close(stuck.awake)
		if pulls.Wait(); stuck.begun.Load() != patient {
			t.Errorf("%d items were read, for %d pulls that waited", stuck.begun.Load(), patient)
		}
	})
}

// A stuckWrites is a store whose writes wait for the disk to wake.
type stuckWrites struct {
	Store
	awake chan struct{}
}

func (s stuckWrites) Put(items []item.Verified) error {
	<-s.awake
	return s.Store.Put(items)
}

func TestLongItemsDoNotPileUpBehindAStuckDisk(t *testing.T) {
	simulate(t, func(w *world) {
		awake := make(chan struct{})
		h := w.holder(func(c *Config) { c.Verifier, c.Store = anything{}, stuckWrites{c.Store, awake} }, nil)
		senders, size := make([]*sender, maxHosts), 2*pullBytes
		var offers sync.WaitGroup
		for i := range senders {
			senders[i] = w.sender(nil)
			rec := &item.Record{Key: item.LocatorKey([32]byte{byte(i)}), Block: 1, Stub: w.bundles[1].Stub, Parts: []item.PackedPart{{Data: make([]byte, size)}}}
			offers.Go(func() {
				if _, err := senders[i].offer(h, Lot{Records: []*item.Record{rec}}); err != nil {
					t.Error(err)
				}
			})
		}
		time.Sleep(30 * time.Second)
		pulled := 0
		for _, s := range senders {
			if s.endpoint.Stats().Sent >= uint64(size) {
				pulled++
			}
		}
		if pulled != 1 {
			t.Errorf("the peer has %d long items in hand", pulled)
		}
		close(awake)
		if offers.Wait(); h.store.Stats().Locators.Count != len(senders) {
			t.Errorf("the peer holds %d items", h.store.Stats().Locators.Count)
		}
	})
}

// countedWrites counts the writes that have begun.
type countedWrites struct {
	Store
	begun *atomic.Int32
}

func (s countedWrites) Put(items []item.Verified) error {
	s.begun.Add(1)
	return s.Store.Put(items)
}

// Such an item is short on the wire, so its sender does not call it long.
func TestItemsWhoseCodeUnpacksToMegabytesComeOneAtATime(t *testing.T) {
	simulate(t, func(w *world) {
		var (
			awake  = make(chan struct{})
			begun  atomic.Int32
			offers sync.WaitGroup
		)
		h := w.holder(func(c *Config) { c.Verifier, c.Store = anything{}, countedWrites{stuckWrites{c.Store, awake}, &begun} }, nil)
		for i := range byte(4) {
			var part item.PackedPart
			for j := range byte(50) {
				part.Blobs = append(part.Blobs, item.NewBlob(append(make([]byte, 60<<10), i, j)).Pack())
			}
			s, rec := w.sender(nil), &item.Record{Key: item.BundleKey(uint64(i)), Block: 1, Stub: w.bundles[1].Stub, Parts: []item.PackedPart{part}}
			offers.Go(func() {
				if _, err := s.offer(h, Lot{Records: []*item.Record{rec}}); err != nil {
					t.Error(err)
				}
			})
		}
		if time.Sleep(30 * time.Second); begun.Load() != 1 {
			t.Errorf("the peer has %d of them in hand", begun.Load())
		}
		close(awake)
		offers.Wait()
	})
}

// A countedRecord is spooled, and counts its reads.
type countedRecord struct {
	*item.Record
	reads *atomic.Int32
}

func (r countedRecord) Size() int { return Size(r.Record) }

func (r countedRecord) Load([]byte) (*item.Record, error) {
	r.reads.Add(1)
	return r.Record, nil
}

// Peers that are told "busy" ask again within milliseconds.
func TestASenderWithNoRoomForAReplyReadsNothing(t *testing.T) {
	simulate(t, func(w *world) {
		var reads atomic.Int32
		w.limits.UploadLimit = 100 << 10
		s, rec := w.sender(nil), &item.Record{Key: item.BundleKey(1), Block: 1, Parts: []item.PackedPart{{Data: make([]byte, pullBytes*3/4)}}}
		caller, at := w.listen(nil, &wire.Mux{}, nil)
		const collects = 40
		var busy atomic.Int32
		for range collects {
			o, _, done := s.open(s.endpoint, at.Addr, Batch{Lots: []Lot{{Records: []*item.Record{rec}, Spooled: countedRecord{rec, &reads}}}})
			defer done()
			go func() {
				ask := transport.Ask{Body: append(o.ticket.request(TypeCollect), encodePick([]entry{{}})...), Class: transport.Backfill}
				if _, err := caller.Do(w.t.Context(), transport.Contact{Addr: netip.MustParseAddrPort("10.0.1.1:7000")}, ask); errors.Is(err, transport.ErrBusy) {
					busy.Add(1)
				}
			}()
			time.Sleep(100 * time.Millisecond)
		}
		if time.Sleep(time.Second); busy.Load() == 0 || reads.Load()+busy.Load() != collects {
			t.Errorf("of %d collects, %d were turned away, and %d read", collects, busy.Load(), reads.Load())
		}
	})
}
