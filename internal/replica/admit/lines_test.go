package admit

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

// contracts returns a bundle that reads so many distinct contracts of a size.
func (w *world) contracts(count, size int) Lot {
	var part item.PackedPart
	for random := rand.NewChaCha8([32]byte{}); len(part.Blobs) < count; {
		code := make([]byte, size)
		_, _ = random.Read(code)
		part.Blobs = append(part.Blobs, item.NewBlob(code).Pack())
	}
	return Lot{Records: []*item.Record{{Key: item.BundleKey(1), Block: 1, Stub: w.bundles[1].Stub, Parts: []item.PackedPart{part}}}}
}

// data returns an item of a size.
func (w *world) data(name byte, size int) Lot {
	return Lot{Records: []*item.Record{{Key: item.LocatorKey([32]byte{name}), Block: 1, Stub: w.bundles[1].Stub, Parts: []item.PackedPart{{Data: make([]byte, size)}}}}}
}

func (w *world) credulous() *holder {
	return w.holder(func(c *Config) { c.Verifier = anything{} }, nil)
}

// slowSender returns a sender of so many bytes a second.
func (w *world) slowSender(speed int) *sender {
	w.limits.UploadLimit = speed
	defer func() { w.limits.UploadLimit = 0 }()
	return w.sender(nil)
}

func TestThousandsOfSmallContractsTakeFewRoundTrips(t *testing.T) {
	simulate(t, func(w *world) {
		const trip = 400 * time.Millisecond
		w.sim.SetModel(netsim.Uniform{Path: netsim.Path{Delay: trip / 2}})
		began := time.Now()
		if _, err := w.sender(nil).offer(w.credulous(), w.contracts(4000, 8)); err != nil || time.Since(began) > 25*trip {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
	})
}

func TestLargeContractsAmongSmallOnesAreSentAboutOnce(t *testing.T) {
	simulate(t, func(w *world) {
		lot, large := w.contracts(3000, 8), w.contracts(120, 24<<10).Records[0].Parts[0].Blobs
		for i, blob := range large {
			lot.Records[0].Parts[0].Blobs[500+i/30*600+i%30*7] = blob
		}
		s := w.sender(nil)
		if _, err := s.offer(w.credulous(), lot); err != nil || int(s.endpoint.Stats().Sent) > 3*Size(lot.Records[0])/2 {
			t.Errorf("%d bytes were sent for %d: %v", s.endpoint.Stats().Sent, Size(lot.Records[0]), err)
		}
	})
}

func TestALongItemComesOnceHoweverLongItTakes(t *testing.T) {
	const speed, size = 100_000 / 8, 2 << 20 // which outlasts a call
	for name, slowPeer := range map[string]bool{"the peer's limit": true, "the sender's": false} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(w *world) {
				s := w.slowSender(speed)
				if slowPeer {
					s, w.limits.DownloadLimit = w.sender(nil), speed
				}
				if _, err := s.offer(w.credulous(), w.data(0, size)); err != nil || s.endpoint.Stats().Sent > size*5/4 {
					t.Errorf("%d bytes were sent: %v", s.endpoint.Stats().Sent, err)
				}
			})
		})
	}
}

func TestSlowPeersLeaveTheSenderRoomForOthers(t *testing.T) {
	simulate(t, func(w *world) {
		s, lot := w.sender(nil), w.data(0, 4<<20)
		var offers sync.WaitGroup
		for w.limits.DownloadLimit = 400_000 / 8; w.nodes < 5; {
			h := w.credulous()
			offers.Go(func() {
				if _, err := s.offer(h, lot); err != nil {
					t.Error(err)
				}
			})
		}
		offers.Wait()
	})
}

func TestASlowSenderGivesWayToOneThatWaits(t *testing.T) {
	simulate(t, func(w *world) {
		h, slow, fast := w.credulous(), w.slowSender(32<<10), w.sender(nil)
		var offers sync.WaitGroup
		offers.Go(func() {
			if _, err := slow.offer(h, w.data(0, 8<<20)); !errors.Is(err, ErrUnreachable) {
				t.Errorf("the slow one: %v", err)
			}
		})
		time.Sleep(15 * time.Second)
		began := time.Now()
		if _, err := fast.offer(h, w.data(1, 1<<20)); err != nil || time.Since(began) > senderTimeout+2*time.Second {
			t.Errorf("the other, after %v: %v", time.Since(began), err)
		}
		offers.Wait()
	})
}

func TestTwoSlowSendersDoNotEndEachOthersTries(t *testing.T) {
	simulate(t, func(w *world) {
		h := w.credulous()
		var offers sync.WaitGroup
		for i := range byte(2) {
			s := w.slowSender(32 << 10)
			offers.Go(func() {
				if _, err := s.offer(h, w.data(i, 1<<20)); err != nil {
					if _, err := s.offer(h, w.data(i, 1<<20)); err != nil {
						t.Errorf("a second try: %v", err)
					}
				}
			})
		}
		offers.Wait()
	})
}

func TestOffersThatOutlastTheirCallsKeepNoHostOut(t *testing.T) {
	simulate(t, func(w *world) {
		h := w.credulous()
		ctx, cancel := context.WithCancel(context.Background())
		var offers sync.WaitGroup
		for i := range byte(maxHosts) {
			s, lots := w.slowSender(10<<10), []Lot{}
			for j := range byte(6) {
				lots = append(lots, w.data(8*i+j, 400<<10))
			}
			offers.Go(func() { _, _ = s.Offer(ctx, s.endpoint, h.Contact, Batch{Lots: lots}) })
		}
		time.Sleep(130 * time.Second)
		s := w.sender(nil)
		if _, err := s.offer(h, w.data(255, 10)); !errors.Is(err, ErrBusy) {
			t.Errorf("with every place taken: %v", err)
		}
		if _, err := s.offer(h, w.data(255, 10)); err != nil {
			t.Errorf("the second try: %v", err)
		}
		cancel()
		offers.Wait()
	})
}

func TestCodeThatCameBeforeABreakIsNotSentAgain(t *testing.T) {
	simulate(t, func(w *world) {
		var replies, sent atomic.Int64
		h, lot := w.credulous(), w.contracts(200, 24<<10)
		s := w.sender(func(_ context.Context, _ transport.Request, resp transport.Response) transport.Response {
			if replies.Add(1)%10 == 0 {
				return transport.Response{}
			}
			sent.Add(int64(resp.Len()))
			return resp
		})
		err := ErrUnreachable
		for try := 0; err != nil && try < 6; try++ {
			_, err = s.offer(h, lot)
		}
		if err != nil || sent.Load() > int64(Size(lot.Records[0]))*11/10 {
			t.Errorf("%d bytes were sent for %d: %v", sent.Load(), Size(lot.Records[0]), err)
		}
	})
}

func TestAWriteAndARescueOfOneItemShareItsCode(t *testing.T) {
	simulate(t, func(w *world) {
		lot, large, source := w.contracts(400, 24<<10), fetch.NewLarge(), w.credulous()
		must(w.sender(nil).offer(source, lot))
		s := w.sender(nil)
		w.limits.DownloadLimit = 1 << 20
		h := w.holder(func(c *Config) { c.Verifier, c.Large = anything{}, large }, nil)
		var write sync.WaitGroup
		write.Go(func() { must(s.offer(h, lot)) })
		time.Sleep(7 * time.Second)
		w.limits.DownloadLimit = 0
		e, _ := w.listen(nil, &wire.Mux{}, nil)
		err := fetch.NewPuller(w.log, anything{}, fetch.NewBlobCache(0)).Items(context.Background(), func(ctx context.Context, ask transport.Ask) (*transport.Stream, error) {
			if wire.Type(ask.Body[0]) == wire.TypeBlobs {
				return e.Open(ctx, source.Contact, ask), nil
			}
			return e.Open(ctx, w.serving(lot.Records[0]), ask), nil
		}, fetch.Batch{Ask: transport.Ask{Body: []byte{0}}, Stored: h.store.Blob, Large: large, Each: func(item.Verified) error { return nil }})
		write.Wait()
		if got, size := int(e.Stats().Received), Size(lot.Records[0]); err != nil || got > size/2 {
			t.Errorf("the rescue fetched %d bytes of %d: %v", got, size, err)
		}
	})
}

// serving returns a node that answers every request with a record.
func (w *world) serving(rec *item.Record) transport.Contact {
	_, contact := w.listen(nil, transport.HandlerFunc(func(context.Context, transport.Request) transport.Response {
		items := wire.NewItemWriter()
		items.Add(rec, rec.Stub)
		return transport.Response{Body: items.Bytes()}
	}), nil)
	return contact
}

// laborious is a chain on which every item is valid, and takes a time to check.
type laborious time.Duration

func (l laborious) Open(item.Key, history.Proven, item.Part) (item.Check, error) {
	time.Sleep(time.Duration(l))
	return anything{}, nil
}

func TestAPeerThatReplaysSlowlyIsHeardFromAndKeepsWhatItHasChecked(t *testing.T) {
	simulate(t, func(w *world) {
		const each = 5 * time.Second
		h, s := w.holder(func(c *Config) { c.Verifier = laborious(each) }, nil), w.sender(nil)
		var lots []Lot
		for i := range byte(12) {
			lots = append(lots, w.data(i, 150<<10))
		}
		ctx, cancel := context.WithTimeout(context.Background(), 3*each+time.Second)
		defer cancel()
		quiet := time.AfterFunc(2*each, func() { t.Error("the peer is not heard from") })
		_, err := s.Offer(ctx, s.endpoint, h.Contact, Batch{Lots: lots, Heard: func() { quiet.Reset(2 * each) }})
		quiet.Stop()
		if time.Sleep(4 * each); h.store.Stats().Locators.Count < 3 {
			t.Errorf("the peer holds %d items: %v", h.store.Stats().Locators.Count, err)
		}
	})
}
