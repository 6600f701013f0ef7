package admit

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/larchain/bundle"
	"github.com/larchain/tracewell/internal/larchain/bundle/bundletest"
	"github.com/larchain/tracewell/internal/overlay/logsync"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/history/historytest"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/holdings"
	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
	"github.com/larchain/tracewell/internal/storage/historydisk"
	"github.com/larchain/tracewell/internal/storage/store"
)

const sharding = item.Sharding(2)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A world is a tiny chain, and nodes that all know each other.
type world struct {
	t       *testing.T
	sim     *netsim.Network
	root    *history.Root
	log     *history.Log
	table   *routing.Table
	bundles []*item.Record
	all     []*item.Record
	nodes   byte
	limits  transport.Config // of the next node
}

func simulate(t *testing.T, test func(*world)) {
	synctest.Test(t, func(t *testing.T) {
		chain := bundletest.NewChain(1)
		b := historytest.NewBuilder(chain.Hashes()[0])
		w := &world{t: t, root: b.Root(uint8(sharding)), table: routing.NewTable(0, history.ByAddress)}
		w.sim = netsim.New(netsim.Uniform{Path: netsim.Path{Delay: 10 * time.Millisecond}}, 1)
		b.Append(chain.Hashes()[1:]...)
		w.log = historytest.NewLog(w.root, b)
		for number, block := range chain.Blocks {
			stub := must(w.log.Header(uint64(number))).Stub()
			w.bundles = append(w.bundles, block.Bundle.Pack(stub, item.Blob.Pack))
			for _, it := range bundle.Locators(block.Header, block.TxHashes) {
				w.all = append(w.all, it.Pack(stub, item.Blob.Pack))
			}
		}
		w.all = append(w.all, w.bundles...)
		test(w)
	})
}

type wrapper func(ctx context.Context, req transport.Request, honest transport.Response) transport.Response

// listen starts an endpoint whose replies to pulls pass through wrap, if that is not nil.
func (w *world) listen(key ed25519.PrivateKey, h transport.Handler, wrap wrapper) (*transport.Endpoint, transport.Contact) {
	w.nodes++
	addr := netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, w.nodes, 1}), 7000)
	e := transport.New(must(w.sim.Listen(addr, netsim.Peer)), transport.Config{
		Key: key, UploadLimit: w.limits.UploadLimit, DownloadLimit: w.limits.DownloadLimit,
		Handler: transport.HandlerFunc(func(ctx context.Context, req transport.Request) transport.Response {
			resp := h.Serve(ctx, req)
			if wrap != nil && resp.Body != nil && slices.Contains([]wire.Type{TypePull, TypeCollect}, wire.Type(req.Body[0])) {
				return wrap(ctx, req, resp)
			}
			return resp
		}),
	})
	w.t.Cleanup(func() { e.Close() })
	return e, transport.Contact{ID: e.ID(), Addr: addr}
}

type holder struct {
	transport.Contact
	disk  *disktest.Mem
	store *store.Store
}

func (w *world) holder(change func(*Config), wrap wrapper) *holder {
	h := &holder{disk: disktest.NewMem()}
	h.store = must(store.Open(must(disk.NewQuota(h.disk, 1<<30)), store.Config{Sharding: sharding}))
	cfg := Config{
		Root: w.root, Key: historytest.Attesters(99)[50+w.nodes], Log: historydisk.Open(w.root, h.disk),
		Verifier: bundle.Verifier{}, Store: h.store, Table: w.table, Takes: func(item.Shard) bool { return true },
	}
	if change != nil {
		change(&cfg)
	}
	s, mux := New(cfg), &wire.Mux{}
	mux.Handle(s, Types...)
	mux.Handle(holdings.NewServer(h.store, cfg.Log, nil, nil), wire.TypeBlobs)
	e, contact := w.listen(historytest.Attesters(99)[50+w.nodes], mux, wrap)
	s.Attach(e)
	h.Contact = contact
	w.table.Add(contact)
	return h
}

type sender struct {
	*Sender
	endpoint *transport.Endpoint
	pulls    chan struct{} // one for each pull of items that it has answered
}

func (w *world) sender(wrap wrapper) *sender {
	s := &sender{Sender: NewSender(w.root.ChainID, w.log), pulls: make(chan struct{}, 1000)}
	var mux wire.Mux
	mux.Handle(s.Sender, SenderTypes...)
	mux.Handle(logsync.New(logsync.Config{Log: w.log}), logsync.Types...)
	s.endpoint, _ = w.listen(nil, &mux, func(ctx context.Context, req transport.Request, honest transport.Response) transport.Response {
		if wire.Type(req.Body[1+len(ticket{})]) == TypePull {
			s.pulls <- struct{}{}
		}
		if wrap != nil {
			return wrap(ctx, req, honest)
		}
		return honest
	})
	return s
}

func (s *sender) offer(to *holder, lots ...Lot) (Result, error) {
	return s.Offer(context.Background(), s.endpoint, to.Contact, Batch{Lots: lots})
}

func stall(ctx context.Context, _ transport.Request, _ transport.Response) transport.Response {
	<-ctx.Done()
	return transport.Response{}
}

func TestReceiptSurvivesPowerLoss(t *testing.T) {
	simulate(t, func(w *world) {
		h := w.holder(nil, nil)
		result := must(w.sender(nil).offer(h, Lot{Records: w.all}))
		after := h.disk.PowerLoss(nil)
		if !result.Held[0] || len(result.Receipt.Keys) != len(w.all) || result.Receipt.Holder != h.Contact {
			t.Fatalf("result is %+v", result)
		}
		s, log := must(store.Open(must(disk.NewQuota(after, 1<<30)), store.Config{Sharding: sharding})), historydisk.Open(w.root, after)
		for _, key := range result.Receipt.Keys {
			rec := must(s.Get(key))
			must(log.Prove(rec.Block, rec.Stub, 1))
		}
	})
}

func TestReceiptBindsSignerChainAndKeys(t *testing.T) {
	simulate(t, func(w *world) {
		r := must(w.sender(nil).offer(w.holder(nil, nil), Lot{Records: w.all})).Receipt
		if again := must(DecodeReceipt(r.Append(nil), Flat)); !again.Valid(w.root.ChainID) {
			t.Error("the receipt does not read back")
		}
		fewer, other := r, r
		fewer.Keys = r.Keys[1:]
		other.Holder.ID++
		if r.Valid(w.root.ChainID+1) || fewer.Valid(w.root.ChainID) || other.Valid(w.root.ChainID) {
			t.Error("a changed receipt is valid")
		}
		impostor := w.holder(func(c *Config) { c.Key = historytest.Attesters(1)[0] }, nil)
		if _, err := w.sender(nil).offer(impostor, Lot{Records: w.all}); !errors.Is(err, ErrBadReceipt) {
			t.Errorf("another's signature: %v", err)
		}
	})
}

func TestABatchIsServedOnlyAFewTimesAndOnlyForItsTicket(t *testing.T) {
	simulate(t, func(w *world) {
		s, rec := w.sender(nil), w.bundles[bundletest.Tour]
		o, _, done := s.open(s.endpoint, netip.MustParseAddrPort("10.0.0.1:7"), Batch{Lots: []Lot{{Records: []*item.Record{rec}}}})
		defer done()
		collect := func(with ticket) int {
			body := append(with.request(TypeCollect), encodePick([]entry{{}})...)
			return len(s.Serve(t.Context(), transport.Request{Proved: true, Body: body}).Body)
		}
		sent := 0
		for range 100 {
			sent += collect(o.ticket)
		}
		if collect(ticket{}) > 0 || sent == 0 || sent > 2*servings*Size(rec) {
			t.Errorf("%d bytes were sent of an item of %d", sent, Size(rec))
		}
	})
}

func TestPeerTakesOnlyItsShardsAndPullsNothingTwice(t *testing.T) {
	simulate(t, func(w *world) {
		mine := sharding.Of(w.bundles[1].Key)
		h, s := w.holder(func(c *Config) { c.Takes = func(s item.Shard) bool { return s == mine } }, nil), w.sender(nil)
		for range 2 {
			result := must(s.offer(h, Lot{Records: w.bundles[1:2]}, Lot{Records: w.bundles[2:3]}, Lot{Records: w.bundles[1:3]}))
			if !slices.Equal(result.Held, []bool{true, false, false}) || h.store.Has(w.bundles[2].Key) || len(s.pulls) != 1 {
				t.Fatalf("held %v after %d pulls", result.Held, len(s.pulls))
			}
		}
	})
}

func TestLocatorsComeWithTheManifest(t *testing.T) {
	simulate(t, func(w *world) {
		h, s, locators := w.holder(nil, nil), w.sender(nil), w.all[:len(w.all)-len(w.bundles)]
		if must(s.offer(h, Lot{Records: locators})); h.store.Stats().Locators.Count != len(locators) || len(s.pulls) > 0 {
			t.Errorf("the peer holds %d of %d locators, after %d pulls", h.store.Stats().Locators.Count, len(locators), len(s.pulls))
		}
	})
}

func TestAnOfferToAStrangerTakesThreeRoundTrips(t *testing.T) {
	simulate(t, func(w *world) {
		h, began := w.holder(func(c *Config) { c.Log = w.log }, nil), time.Now()
		if must(w.sender(nil).offer(h, Lot{Records: w.all[:1]})); time.Since(began) > 70*time.Millisecond {
			t.Errorf("the offer took %v, at 20 ms for a round trip", time.Since(began))
		}
	})
}

func TestAFalseInvitationEarnsNoReceipt(t *testing.T) {
	simulate(t, func(w *world) {
		h, s, other := w.holder(nil, nil), w.sender(nil), w.sender(nil)
		o, _, done := s.open(s.endpoint, h.Addr, Batch{Lots: []Lot{{Records: w.all}}})
		defer done()
		theirs := other.endpoint.Invite(h.Addr)
		copy(o.invitation[:len(transport.PublicKey{})], theirs[:])
		reply := must(s.endpoint.Do(context.Background(), h.Contact, transport.Ask{Body: o.encode(), Slow: true}))
		if _, err := decodeAnswer(reply.Body, manifest{}); !errors.Is(err, ErrUnreachable) {
			t.Errorf("in another's name: %v", err)
		}
		must(s.offer(h, Lot{Records: w.all}))
	})
}

// forgetful is a store that has nothing, so that every offer is pulled.
type forgetful struct{ Store }

func (forgetful) View(item.Key, store.Want, func(*item.Record, []int)) error {
	return store.ErrNotFound
}

func TestCodeThatAPeerHasIsNotSentAgain(t *testing.T) {
	simulate(t, func(w *world) {
		h, tour := w.holder(func(c *Config) { c.Store = forgetful{c.Store} }, nil), w.bundles[bundletest.Tour]
		var sizes []int
		s := w.sender(func(_ context.Context, _ transport.Request, resp transport.Response) transport.Response {
			sizes = append(sizes, len(resp.Body))
			return resp
		})
		must(s.offer(h, Lot{Records: []*item.Record{tour}}))
		first := len(sizes)
		if must(s.offer(h, Lot{Records: []*item.Record{tour}})); first < 2 || len(sizes) != first+1 || sizes[first] != sizes[0] {
			t.Errorf("the replies had %v bytes, of which %d were for the first offer", sizes, first)
		}
	})
}

func TestTheLongestRequestsFitADatagram(t *testing.T) {
	for _, body := range [][]byte{make(wire.Blobs, wire.MaxBlobsAsked).Encode(), encodePull(slices.Repeat([]entry{{key: item.LocatorKey([32]byte{})}}, pullKeys)), encodePick([]entry{{place: MaxKeys - 1}})} {
		if size := len(ticket{}.request(TypeCollect)) + len(body); size > transport.MaxRequest {
			t.Errorf("a request of type %#x takes %d bytes of %d", body[0], size, transport.MaxRequest)
		}
	}
}

func TestWrongItemsEarnNoReceipt(t *testing.T) {
	simulate(t, func(w *world) {
		h, good := w.holder(nil, nil), w.bundles[bundletest.Tour]
		last := len(good.Parts) - 1
		for name, spoil := range map[string]func(*item.Record){
			"changed byte":  func(r *item.Record) { r.Parts[2].Data = bytes.Clone(r.Parts[2].Data); r.Parts[2].Data[40] ^= 1 },
			"padded part":   func(r *item.Record) { r.Parts[last].Data = append(slices.Clip(r.Parts[last].Data), 0) },
			"surplus part":  func(r *item.Record) { r.Parts = append(r.Parts, r.Parts[last]) },
			"surplus blob":  func(r *item.Record) { r.Parts[0].Blobs = []item.PackedBlob{item.NewBlob([]byte("junk")).Pack()} },
			"incomplete":    func(r *item.Record) { r.Parts = r.Parts[:last] },
			"no parts":      func(r *item.Record) { r.Parts = nil },
			"another block": func(r *item.Record) { *r = *w.bundles[1]; r.Key = good.Key },
			"as a locator":  func(r *item.Record) { r.Key = item.LocatorKey([32]byte{1}) },
			"forged header": func(r *item.Record) { r.Stub = make(history.Stub, 32) },
		} {
			bad := *good
			bad.Parts = slices.Clone(good.Parts)
			spoil(&bad)
			forger := w.sender(nil)
			if _, err := forger.offer(h, Lot{Records: []*item.Record{&bad}}); !errors.Is(err, ErrRejected) || len(h.store.Shards()) > 0 {
				t.Fatalf("%s: %v, and the peer holds shards %v", name, err, h.store.Shards())
			}
			if _, err := forger.offer(h, Lot{Records: w.bundles}); !errors.Is(err, ErrBusy) {
				t.Errorf("%s: the forger's next offer got %v", name, err)
			}
		}
		must(w.sender(nil).offer(h, Lot{Records: w.all}))
	})
}

func TestFanOutFallsBackToTheSender(t *testing.T) {
	for name, wrap := range map[string]wrapper{
		"honest": nil,
		"stall":  stall,
		"deny": func(context.Context, transport.Request, transport.Response) transport.Response {
			return transport.Response{Body: []byte{}}
		},
		"junk": func(_ context.Context, _ transport.Request, resp transport.Response) transport.Response {
			resp.Body[len(resp.Body)/2] ^= 1
			return resp
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(w *world) {
				source, h := w.holder(nil, wrap), w.holder(nil, nil)
				must(w.sender(nil).offer(source, Lot{Records: w.all}))
				s, began := w.sender(nil), time.Now()
				result := must(s.offer(h, Lot{Records: w.all, Source: source.Contact}))
				if failed := wrap != nil; !result.Held[0] || (len(s.pulls) > 0) != failed || slices.Contains(result.Poor, source.Contact) != failed {
					t.Errorf("held %v, poor sources %v, %d pulls from the sender", result.Held, result.Poor, len(s.pulls))
				}
				if took := time.Since(began); took > 2*peerTimeout {
					t.Errorf("the offer took %v", took)
				}
			})
		})
	}
}

func TestSenderCannotAimAPeerAtAStranger(t *testing.T) {
	simulate(t, func(w *world) {
		stranger, contact := w.listen(nil, &wire.Mux{}, nil)
		must(w.sender(nil).offer(w.holder(nil, nil), Lot{Records: w.all, Source: contact}))
		if got := stranger.Stats().Received; got > 0 {
			t.Errorf("the stranger got %d bytes", got)
		}
	})
}

func TestBusyPeerRefusesAtOnceAndStallersLoseTheirPlaces(t *testing.T) {
	simulate(t, func(w *world) {
		h := w.holder(nil, nil)
		var stalled sync.WaitGroup
		refused := func(s *sender, want error, within time.Duration) {
			began := time.Now()
			if _, err := s.offer(h, Lot{Records: w.all}); !errors.Is(err, want) || time.Since(began) > within {
				t.Errorf("got %v after %v, want %v", err, time.Since(began), want)
			}
		}
		for host := range maxHosts {
			must(w.sender(nil).offer(h, Lot{Records: w.all[host : host+1]})) // fewer hosts cannot keep another out
			s, places := w.sender(stall), 1
			if host == 0 {
				places += maxFurther
			}
			for range places {
				stalled.Go(func() { refused(s, ErrUnreachable, 2*senderTimeout) })
			}
			time.Sleep(200 * time.Millisecond)
			refused(s, ErrBusy, 50*time.Millisecond)
		}
		refused(w.sender(nil), ErrBusy, 50*time.Millisecond)
		stalled.Wait()
		must(w.sender(nil).offer(h, Lot{Records: w.all}))
	})
}

func TestNoReceiptFromADiskThatFails(t *testing.T) {
	for _, c := range []struct {
		op          disktest.Op
		fault, want error
	}{{disktest.Write, disk.ErrFull, ErrFull}, {disktest.Sync, errors.New("I/O error"), ErrFailing}} {
		simulate(t, func(w *world) {
			h, s := w.holder(nil, nil), w.sender(nil)
			h.disk.SetFault(func(op disktest.Op, _ string) error {
				if op == c.op {
					return c.fault
				}
				return nil
			})
			for range 2 {
				if _, err := s.offer(h, Lot{Records: w.all}); !errors.Is(err, c.want) {
					t.Errorf("got %v, want %v", err, c.want)
				}
			}
			if errors.Is(c.want, ErrFull) && len(s.pulls) > 1 {
				t.Errorf("a full peer pulled %d times", len(s.pulls))
			}
			h.disk.SetFault(nil)
			time.Sleep(fullFor)
			must(s.offer(h, Lot{Records: w.all}))
		})
	}
}

// cramped is a store with room for one write.
type cramped struct {
	Store
	written bool
}

func (c *cramped) Put(items []item.Verified) error {
	if c.written && len(items) > 0 {
		return disk.ErrFull
	}
	c.written = true
	return c.Store.Put(items)
}

func TestAPeerThatFillsUpSignsForWhatDidFit(t *testing.T) {
	simulate(t, func(w *world) {
		h := w.holder(func(c *Config) { c.Verifier, c.Store = anything{}, &cramped{Store: c.Store} }, nil)
		lots := make([]Lot, 3)
		for i := range lots {
			lots[i].Records = []*item.Record{{Key: item.LocatorKey([32]byte{byte(i)}), Block: 1, Stub: w.bundles[1].Stub, Parts: []item.PackedPart{{Data: make([]byte, flushBytes)}}}}
		}
		if result := must(w.sender(nil).offer(h, lots...)); len(result.Receipt.Keys) != 1 || !h.store.Has(result.Receipt.Keys[0]) {
			t.Errorf("held %v", result.Held)
		}
	})
}

// anything is a chain on which every item of one part is valid.
type anything struct{}

func (anything) Open(item.Key, history.Proven, item.Part) (item.Check, error) { return anything{}, nil }
func (anything) Parts() int                                                   { return 1 }
func (anything) Feed(item.Part) error                                         { return item.ErrInvalid }

func TestBatchAtItsLimits(t *testing.T) {
	simulate(t, func(w *world) {
		random, records := rand.NewChaCha8([32]byte{}), make([]*item.Record, MaxKeys)
		for i := range records {
			var name [32]byte
			_, _ = random.Read(name[:])
			size := 10
			if sizes := []int{600 << 10, 600 << 10, pullBytes - 100, item.MaxSize / 2, pullBytes + 100}; i < len(sizes) {
				size = sizes[i]
			}
			records[i] = &item.Record{Key: item.LocatorKey(name), Block: 1, Stub: w.bundles[1].Stub, Parts: []item.PackedPart{{Data: make([]byte, size)}}}
		}
		h := w.holder(func(c *Config) { c.Verifier = anything{} }, nil)
		if must(w.sender(nil).offer(h, Lot{Records: records})); h.store.Stats().Locators.Count != MaxKeys {
			t.Errorf("the peer holds %d items", h.store.Stats().Locators.Count)
		}
	})
}

func FuzzMessages(f *testing.F) {
	source := transport.Contact{ID: 7, Addr: netip.MustParseAddrPort("10.0.0.1:7")}
	keys := []item.Key{item.BundleKey(300), item.LocatorKey([32]byte{1})}
	m := manifest{[]transport.Contact{{}, source}, []entry{{keys[0], 0, 1, true}, {keys[1], 1, 0, false}}}
	f.Add(m.encode())
	f.Add(offer{size: 9}.encode())
	f.Add(encodePull(m.entries))
	f.Add(answer{held: bitmap{3}, poor: bitmap{2}}.encode())
	f.Add(Receipt{Holder: source, Keys: keys}.Append(nil))
	f.Add(Receipt{Holder: source, Keys: keys[1:], leaves: 2, places: []int{1}, siblings: []hash{{}}}.Append(nil))
	f.Fuzz(func(t *testing.T, message []byte) {
		same := func(again []byte, want []byte) {
			if !bytes.Equal(again, want) {
				t.Fatalf("%x reads back as %x", want, again)
			}
		}
		if got, err := decodeManifest(message, transport.Contact{}); err == nil {
			same(must(decodeManifest(got.encode(), transport.Contact{})).encode(), got.encode())
		}
		for _, form := range []Form{Flat, Tree} {
			if r, err := DecodeReceipt(message, form); err == nil {
				same(must(DecodeReceipt(r.Append(nil), form)).Append(nil), r.Append(nil))
				if r.Valid(1) {
					t.Fatalf("a receipt that nobody signed: %x", message)
				}
			}
		}
		if a, err := decodeAnswer(message, m); err == nil {
			same(a.encode(), message)
		}
		if o, err := decodeOffer(codec.NewReader(message)); err == nil {
			same(o.encode()[1:], message)
		}
		if keys, err := DecodePull(message); err == nil {
			same(appendKeys([]byte{byte(TypePull)}, keys), message)
		}
		NewSender(1, nil).Serve(t.Context(), transport.Request{Proved: true, Body: message})
	})
}
