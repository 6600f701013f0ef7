package admit

import (
	"context"
	"errors"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/larchain/bundle"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
)

// owner starts a receiver, and returns its address.
func (w *world) owner(place Placer) netip.AddrPort {
	noBlobs := func(item.BlobHash) (item.PackedBlob, error) { return item.PackedBlob{}, errWithheld }
	r := NewReceiver(w.log, bundle.ForHolder(), noBlobs, place)
	w.t.Cleanup(r.Close)
	var endpoint atomic.Pointer[transport.Endpoint]
	e, contact := w.listen(nil, transport.HandlerFunc(func(_ context.Context, req transport.Request) transport.Response {
		if !req.Proved {
			return transport.Response{NeedProof: true}
		}
		return r.Serve(endpoint.Load(), req)
	}), nil)
	endpoint.Store(e)
	return contact.Addr
}

func TestAParcelIsFetchedOnceHoweverLongItsOwnerTakes(t *testing.T) {
	const queued, placing = 5 * time.Minute, 10 * time.Minute
	simulate(t, func(w *world) {
		s, h := w.sender(nil), w.holder(nil, nil)
		receipt := must(s.Offer(w.t.Context(), s.endpoint, h.Contact, Batch{Lots: []Lot{{Records: w.all}}, Form: Tree})).Receipt
		var fetched atomic.Int64
		owner := w.owner(func(_ context.Context, _ netip.AddrPort, fetch func() ([]item.Verified, error)) ([]Receipt, error) {
			time.Sleep(queued)
			fetched.Add(int64(len(must(fetch()))))
			time.Sleep(placing)
			return []Receipt{receipt}, nil
		})
		parcel, began := s.Wrap(s.endpoint, owner, w.all), time.Now()
		defer parcel.Close()
		for range 2 {
			if _, err := parcel.HandOver(w.t.Context()); !errors.Is(err, ErrBusy) {
				w.t.Fatalf("before the parcel is placed: %v", err)
			}
		}
		if <-parcel.Fetched; time.Since(began).Round(time.Second) != queued {
			t.Errorf("it was fetched after %v", time.Since(began))
		}
		time.Sleep(time.Second)
		sent := s.endpoint.Stats().Sent
		if time.Sleep(placing - 2*time.Second); s.endpoint.Stats().Sent != sent {
			t.Error("the wait was not silent")
		}
		<-parcel.Ready
		for range 2 { // as if the first answer were lost
			if got, err := parcel.HandOver(w.t.Context()); err != nil || len(got) != 1 || fetched.Load() != int64(len(w.all)) {
				t.Errorf("%d receipts, %v, after %d items were fetched of %d", len(got), err, fetched.Load(), len(w.all))
			}
		}
	})
}

func TestOneSenderHasOnlySoManyParcelsInHand(t *testing.T) {
	simulate(t, func(w *world) {
		var inHand atomic.Int64
		owner := w.owner(func(ctx context.Context, _ netip.AddrPort, _ func() ([]item.Verified, error)) ([]Receipt, error) {
			inHand.Add(1)
			<-ctx.Done()
			return nil, ctx.Err()
		})
		hand := func(s *sender, parcels int) {
			for range parcels {
				if _, err := s.Wrap(s.endpoint, owner, w.bundles[:1]).HandOver(w.t.Context()); !errors.Is(err, ErrBusy) {
					w.t.Fatal(err)
				}
			}
		}
		hand(w.sender(nil), maxParcels+10)
		if hand(w.sender(nil), 1); inHand.Load() != maxParcels+1 {
			t.Errorf("%d parcels are in hand", inHand.Load())
		}
	})
}
