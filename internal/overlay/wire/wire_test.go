package wire_test

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"net/netip"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

var (
	contacts = []transport.Contact{
		{ID: 1, Addr: netip.MustParseAddrPort("192.0.2.1:7")},
		{ID: 2, Addr: netip.MustParseAddrPort("[2001:db8::1]:8")},
	}
	read   = wire.Read{Key: item.BundleKey(300), Known: 1000, To: 5, Probe: true, Have: []wire.ShortHash{0xaabbccdd}}
	answer = wire.Answer{Status: wire.StatusOffer, Contacts: contacts, Offer: wire.Offer{Speed: 1 << 20, Wait: 7 * time.Millisecond, Sizes: []int{256, 0, 5120}}}
	shared = item.NewBlob([]byte("shared"))
	sample = item.Item{Key: item.LocatorKey([32]byte{9}), Block: 7, Parts: []item.Part{
		{Data: []byte("head")}, {Data: []byte("body"), Blobs: []item.Blob{item.NewBlob([]byte("own")), shared}},
	}}
)

// The bytes are the example in docs/protocol/reading.md.
func TestReadVector(t *testing.T) {
	want := []byte{0x04, 0x01, 0x01, 0xac, 0x02, 0xe8, 0x07, 0x00, 0x05, 0x00, 0x01, 0xaa, 0xbb, 0xcc, 0xdd}
	if got := read.Encode(); !bytes.Equal(got, want) {
		t.Errorf("encoded as % x", got)
	}
}

func decodeAnswer(reply []byte) (wire.Answer, error) {
	a, _, err := wire.CutAnswer(reply)
	return a, err
}

// roundTrip checks that whatever decodes, encodes to something that decodes the same.
func roundTrip[T interface{ Encode() []byte }](t *testing.T, decode func([]byte) (T, error), b []byte) {
	v, err := decode(b)
	if err != nil {
		return
	}
	if again, err := decode(v.Encode()); err != nil || len(again.Encode()) > len(v.Encode()) {
		t.Errorf("%+v came back as %+v, %v", v, again, err)
	}
}

func same[T interface{ Encode() []byte }](t *testing.T, decode func([]byte) (T, error), v T) {
	if got, err := decode(v.Encode()); err != nil || !reflect.DeepEqual(got, v) {
		t.Errorf("%+v came back as %+v, %v", v, got, err)
	}
}

func TestMessagesComeBackTheSame(t *testing.T) {
	same(t, wire.DecodeRead, read)
	same(t, wire.DecodeRead, wire.Read{Key: sample.Key, To: 1, Describe: 7, Referral: true, Onward: true})
	same(t, wire.DecodeRead, wire.Read{Key: sample.Key, To: 1, Bulk: true})
	same(t, wire.DecodeRead, wire.Read{Key: sample.Key, To: 1, Named: true, Skip: 70_000})
	same(t, decodeAnswer, answer)
	same(t, decodeAnswer, wire.Answer{Status: wire.StatusNotHere, Shortlist: []hint.Entry{{Contact: contacts[0]}}, Members: contacts, Keepers: contacts[1:]})
	same(t, wire.DecodePing, wire.Ping{To: contacts[0].Addr, From: contacts[1]})
	same(t, wire.DecodeObserve, wire.Observe{From: 7})
	same(t, wire.DecodeObservation, wire.Observation{Addr: contacts[1].Addr, Dialers: contacts})
	same(t, wire.DecodeDialBack, wire.DialBack{Dial: 1, Addr: contacts[0].Addr, Dialer: contacts[1], Relay: 2})
	same(t, wire.DecodeDial, wire.Dial(3))
	same(t, wire.DecodePong, wire.Pong{Reach: wire.Unreachable, Status: []byte{1}})
	same(t, wire.DecodePong, wire.Pong{Network: 7, Status: make([]byte, 8)})
	same(t, wire.DecodePong, wire.Pong{Status: make([]byte, 9)})
	same(t, wire.DecodeNearest, wire.Nearest{Point: 5, Count: 200})
	same(t, wire.DecodeSlice, wire.SliceOf(^uint64(0), 9))
}

func batch() []byte {
	w := wire.NewItemWriter()
	for range 2 {
		w.Add(sample.Pack(nil, item.Blob.Pack), history.Stub("stub"))
	}
	return w.Bytes()
}

// readerOf reads a reply's names, which must be of the sample's blobs.
func readerOf(t *testing.T, reply []byte) *wire.ItemReader {
	in := bufio.NewReader(bytes.NewReader(reply))
	names, err := wire.ReadNames(in)
	if err != nil {
		t.Fatal(err)
	}
	blobs := make([]item.Blob, len(names))
	for _, part := range sample.Parts {
		for _, blob := range part.Blobs {
			blobs[slices.Index(names, blob.Hash())] = blob
		}
	}
	return wire.NewItemReader(in, blobs)
}

func TestBatchNamesEachBlobOnce(t *testing.T) {
	hash := shared.Hash()
	if named, sent := bytes.Count(batch(), hash[:]), bytes.Count(batch(), []byte("shared")); named != 1 || sent != 0 {
		t.Errorf("a blob was named %d times, and sent %d times", named, sent)
	}
	r := readerOf(t, batch())
	for range 2 {
		if got, stub, err := r.Next(); err != nil || string(stub) != "stub" || !reflect.DeepEqual(got, sample) {
			t.Fatalf("read %+v, %v", got, err)
		}
	}
	if _, _, err := r.Next(); !errors.Is(err, io.EOF) {
		t.Errorf("the batch ended with %v", err)
	}
}

// A reader that numbered blobs differently would take an honest sender for a liar.
func TestBlobTwiceInOnePartShiftsNoOther(t *testing.T) {
	twice := item.Item{Key: sample.Key, Parts: []item.Part{{Data: []byte("head"), Blobs: []item.Blob{shared, shared}}}}
	items, w := []item.Item{twice, sample, sample}, wire.NewItemWriter()
	for _, it := range items {
		w.Add(it.Pack(nil, item.Blob.Pack), nil)
	}
	r := readerOf(t, w.Bytes())
	for i, want := range items {
		if got, _, err := r.Next(); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("item %d came out changed: %v", i, err)
		}
	}
}

func TestBatchSendsTheSharedEndOfStubsOnce(t *testing.T) {
	var stubs []history.Stub
	for _, hashes := range []string{"abcdefghij", "klmdefghij", "klmdefghij", "j", "", "n", "opqrstuvwn"} {
		stub := history.Stub{}
		for _, letter := range []byte(hashes) {
			stub = append(stub, bytes.Repeat([]byte{letter}, 32)...)
		}
		stubs = append(stubs, stub)
	}
	w := wire.NewItemWriter()
	for _, stub := range stubs {
		w.Add(sample.Pack(nil, item.Blob.Pack), stub)
	}
	reply := w.Bytes()
	for letter := byte('a'); letter <= 'w'; letter++ {
		if n := bytes.Count(reply, bytes.Repeat([]byte{letter}, 32)); n != 1 {
			t.Errorf("hash %c was sent %d times", letter, n)
		}
	}
	r := readerOf(t, reply)
	for i, want := range stubs {
		if _, got, err := r.Next(); err != nil || !bytes.Equal(got, want) {
			t.Errorf("stub %d came out as %s, %v", i, got, err)
		}
	}
}

// Otherwise each few bytes of a reply could have the reader copy megabytes.
func TestStubsDoNotGrowThroughABatch(t *testing.T) {
	stub, w := make(history.Stub, history.StubSize+32), wire.NewItemWriter()
	w.Add(sample.Pack(nil, item.Blob.Pack), stub[32:])
	w.Add(sample.Pack(nil, item.Blob.Pack), stub)
	r := readerOf(t, w.Bytes())
	for _, want := range []error{nil, codec.ErrMalformed} {
		if _, _, err := r.Next(); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}

func FuzzMessages(f *testing.F) {
	withWarrant := wire.Read{Key: item.LocatorKey([32]byte{1}), To: 1, Have: make([]wire.ShortHash, wire.MaxPassedHave), Warrant: &transport.Warrant{Call: 1}}
	pass := wire.Pass{Client: contacts[0].Addr, Block: 1 << 40, Read: withWarrant}.Encode()
	if _, err := wire.DecodePass(pass); err != nil || len(pass)+8 > transport.MaxRequest {
		f.Errorf("the longest pass has %d bytes (%v)", len(pass), err)
	}
	f.Add(pass)
	f.Add(wire.Pass{Client: contacts[0].Addr, Read: withWarrant, StandBy: true}.Encode())
	f.Add(withWarrant.Encode())
	f.Add(wire.Answer{Pusher: 1, BlockCaches: contacts}.Encode())
	f.Add(wire.Answer{Status: wire.StatusNotHere, Network: 2, Unsure: true}.Encode())
	f.Add(wire.Keep{Key: item.BundleKey(300), Parts: 5}.Encode())
	for _, seed := range [][]byte{read.Encode(), answer.Encode(), wire.Ping{From: contacts[0]}.Encode(), wire.DialBack{Addr: contacts[0].Addr}.Encode(), wire.Nearest{}.Encode(), wire.Slice{}.Encode(), batch()} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		roundTrip(t, wire.DecodeRead, b)
		roundTrip(t, wire.DecodePass, b)
		roundTrip(t, wire.DecodeKeep, b)
		roundTrip(t, decodeAnswer, b)
		roundTrip(t, wire.DecodePing, b)
		roundTrip(t, wire.DecodePong, b)
		if entries, err := wire.DecodeEntries(b); err == nil {
			if again, err := wire.DecodeEntries(wire.AppendEntries(nil, entries)); err != nil || len(again) != len(entries) {
				t.Errorf("%v came back as %v (%v)", entries, again, err)
			}
		}
		roundTrip(t, wire.DecodeObserve, b)
		roundTrip(t, wire.DecodeObservation, b)
		roundTrip(t, wire.DecodeDialBack, b)
		roundTrip(t, wire.DecodeDial, b)
		roundTrip(t, wire.DecodeProbe, b)
		roundTrip(t, wire.DecodeKeyOf, b)
		roundTrip(t, wire.DecodeNearest, b)
		roundTrip(t, wire.DecodeSlice, b)
		_, _ = wire.DecodeContacts(b)
		_, _, _ = wire.DecodePart(b, []item.Blob{shared})
		r := wire.NewItemReader(bufio.NewReader(bytes.NewReader(b)), []item.Blob{shared})
		r.PartialReads = []wire.PartialRead{{Key: sample.Key, Bytes: []byte{2, 1}}}
		for err := error(nil); err == nil; {
			_, _, err = r.Next()
		}
	})
}
