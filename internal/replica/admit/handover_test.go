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
		owner := w.owner(func(ctx context.Context, c *Consignment) error {
			time.Sleep(queued)
			err := c.Fetch(ctx, func(item.Verified) error { fetched.Add(1); return nil })
			time.Sleep(placing)
			c.Report([]Receipt{receipt})
			return err
		})
		parcel, began := s.Wrap(s.endpoint, owner, []Lot{{Records: w.all}}), time.Now()
		defer parcel.Close()
		for range 2 {
			if _, _, err := parcel.HandOver(w.t.Context()); !errors.Is(err, ErrBusy) {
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
		time.Sleep(time.Second)
		for range 2 {
			parcel.handover.have = 0 // as if the first answer were lost
			if got, final, err := parcel.HandOver(w.t.Context()); err != nil || !final || len(got) != 1 || fetched.Load() != int64(len(w.all)) {
				t.Errorf("%d receipts, %v, after %d items were fetched of %d", len(got), err, fetched.Load(), len(w.all))
			}
		}
	})
}

func TestSendersHaveOnlySoManyParcelsInHandBeyondOneEach(t *testing.T) {
	simulate(t, func(w *world) {
		var inHand atomic.Int64
		owner := w.owner(func(ctx context.Context, _ *Consignment) error {
			inHand.Add(1)
			<-ctx.Done()
			return ctx.Err()
		})
		hand := func(s *sender, parcels int) {
			for range parcels {
				if _, _, err := s.Wrap(s.endpoint, owner, []Lot{{Records: w.bundles[:1]}}).HandOver(w.t.Context()); !errors.Is(err, ErrBusy) {
					w.t.Fatal(err)
				}
			}
		}
		hand(w.sender(nil), maxParcels+10)
		if hand(w.sender(nil), 10); inHand.Load() != maxParcels+2 {
			t.Errorf("%d parcels are in hand", inHand.Load())
		}
	})
}

func TestEachReportReachesTheSenderOnce(t *testing.T) {
	simulate(t, func(w *world) {
		s := w.sender(nil)
		receipt := must(s.Offer(w.t.Context(), s.endpoint, w.holder(nil, nil).Contact, Batch{Lots: []Lot{{Records: w.all}}, Form: Tree})).Receipt
		ended := make(chan struct{})
		owner := w.owner(func(_ context.Context, c *Consignment) error {
			c.OnEnd = func() { close(ended) }
			c.Report([]Receipt{receipt, receipt})
			<-c.Asked
			c.Report([]Receipt{receipt})
			return nil
		})
		parcel := s.Wrap(s.endpoint, owner, []Lot{{Records: w.all}})
		defer parcel.Close()
		for i, want := range []struct {
			receipts int
			final    bool
			err      error
		}{{err: ErrBusy}, {receipts: 2}, {}, {receipts: 1, final: true}, {final: true}} {
			got, final, err := parcel.HandOver(w.t.Context())
			if time.Sleep(time.Second); len(got) != want.receipts || final != want.final || !errors.Is(err, want.err) {
				t.Errorf("call %d: %d receipts, final: %v, %v", i, len(got), final, err)
			}
		}
		<-ended
		time.Sleep(time.Second)
		if _, _, err := parcel.HandOver(w.t.Context()); !errors.Is(err, ErrUnreachable) {
			t.Errorf("once the owner has forgotten the parcel: %v", err)
		}
	})
}

// The sender comes late in the wait after a recall, and the reply is lost.
func TestALastAnswerOutlivesALostReply(t *testing.T) {
	simulate(t, func(w *world) {
		s := w.sender(nil)
		parcel := s.Wrap(s.endpoint, w.owner(func(context.Context, *Consignment) error { return nil }), []Lot{{Records: w.all}})
		defer parcel.Close()
		_, _, _ = parcel.HandOver(w.t.Context()) // it is busy
		<-parcel.Ready
		for _, pause := range []time.Duration{prefaceTimeout - time.Second, 30 * time.Second} {
			time.Sleep(pause)
			if _, final, err := parcel.HandOver(w.t.Context()); !final || err != nil {
				t.Errorf("after %v: final: %v, %v", pause, final, err)
			}
		}
	})
}

func TestAParcelWithMoreItemsThanItsSenderSaidIsRefused(t *testing.T) {
	simulate(t, func(w *world) {
		s := w.sender(nil)
		parcel := s.Wrap(s.endpoint, w.owner(func(ctx context.Context, c *Consignment) error {
			return c.Fetch(ctx, func(item.Verified) error { return nil })
		}), []Lot{{Records: w.all}})
		defer parcel.Close()
		parcel.handover.keys--
		_, _, _ = parcel.HandOver(w.t.Context()) // it is busy
		<-parcel.Ready
		if _, _, err := parcel.HandOver(w.t.Context()); !errors.Is(err, ErrRejected) {
			t.Error(err)
		}
	})
}
