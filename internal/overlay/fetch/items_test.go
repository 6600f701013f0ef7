package fetch_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"reflect"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
)

// A shelf holds blobs under any hashes.
type shelf map[item.BlobHash]item.PackedBlob

func shelve(blobs ...item.Blob) shelf {
	s := shelf{}
	for _, blob := range blobs {
		s[blob.Hash()] = blob.Pack()
	}
	return s
}

func (s shelf) get(hash item.BlobHash) (item.PackedBlob, error) {
	if blob, ok := s[hash]; ok {
		return blob, nil
	}
	return item.PackedBlob{}, errors.New("not held")
}

func (s shelf) with(blob item.Blob, packed []byte) shelf {
	s[blob.Hash()] = item.PackedBlob{Hash: blob.Hash(), Packed: packed}
	return s
}

// A batchSource answers a request for blobs from a shelf, and any other with one batch.
type batchSource struct {
	batch []byte
	blobs shelf
	asked atomic.Int32 // blobs
	// places caps the requests that it answers at once, unless it is zero.
	places int
	// reader has any further settings of the pull.
	reader fetch.Batch
}

func (s *batchSource) Serve(_ context.Context, req transport.Request) transport.Response {
	if !req.Proved {
		return transport.Response{NeedProof: true}
	}
	if q, err := wire.DecodeBlobs(req.Body); err == nil {
		s.asked.Add(int32(len(q)))
		return transport.Response{Body: q.Reply(s.blobs.get), Class: transport.Urgent}
	}
	return transport.Response{Body: s.batch}
}

// pullBatch reads the world's items, in the form sent, from a source.
func (w *world) pullBatch(source *batchSource, stored shelf, sent ...item.Item) (got []item.Item, banned bool, err error) {
	writer := wire.NewItemWriter()
	for _, it := range sent {
		header, err := w.log.Header(it.Block)
		if err != nil {
			w.t.Fatal(err)
		}
		writer.Add(it.Pack(nil, item.Blob.Pack), header.Stub())
	}
	source.batch = writer.Bytes()
	key := ed25519.NewKeyFromSeed(slices.Repeat([]byte{7}, ed25519.SeedSize))
	from := transport.Contact{ID: transport.PublicKey(key[32:]).ID(), Addr: netip.MustParseAddrPort("127.3.0.1:1")}
	theirs := transport.New(w.listen(from.Addr, netsim.Peer), transport.Config{Key: key, Handler: source, MaxTransfers: source.places})
	defer theirs.Close()
	ours := transport.New(w.listen(netip.MustParseAddrPort("127.3.0.2:1"), netsim.Peer), transport.Config{})
	defer ours.Close()
	f := fetch.New(fetch.Config{Root: w.root, Endpoint: ours, Verifier: listVerifier{}, Table: w.peers[0].table, Log: w.log})
	ctx, cancel := context.WithTimeout(w.t.Context(), 30*time.Second)
	defer cancel()
	b := source.reader
	b.Ask, b.Stored, b.Each = transport.Ask{Body: []byte{0xff}}, stored.get, func(v item.Verified) error {
		got = append(got, v.Item())
		return nil
	}
	err = f.Items(ctx, from, b)
	return got, f.Banned(from), err
}

var steady = netsim.Uniform{
	Access: netsim.Access{Up: 20 * netsim.Mbit, Down: 20 * netsim.Mbit, Queue: 100 * time.Millisecond},
	Path:   netsim.Path{Delay: 20 * time.Millisecond},
}

func TestABatchBringsOnlyTheBlobsThatAreLacking(t *testing.T) {
	var blobs []item.Blob
	for i := range 100 {
		blobs = append(blobs, item.NewBlob(fmt.Append(nil, "blob ", i)))
	}
	it := listItem(0, 100, blobs...)
	swapped := listItem(0, 100, slices.Concat(blobs[1:2], blobs[1:])...)
	swapped.Parts[0] = it.Parts[0]
	for _, c := range []struct {
		name         string
		sent         item.Item
		ours, theirs shelf
		asked        int32
		want         error
	}{
		{"the reader has all", it, shelve(blobs...), nil, 0, nil},
		{"it has none", it, nil, shelve(blobs...), 100, nil},
		{"it has most", it, shelve(blobs[3:]...), shelve(blobs...), 3, nil},
		{"its disk gives another blob", it, shelve(blobs...).with(blobs[5], blobs[6].Pack().Packed), shelve(blobs...), 1, nil},
		{"its disk gives noise", it, shelve(blobs...).with(blobs[5], []byte("noise")), shelve(blobs...), 1, nil},
		{"the source has lost one", it, shelve(blobs[1:]...), nil, 1, fetch.ErrWithheld},
		{"both have lost one", it, shelve(blobs...).with(blobs[5], blobs[6].Pack().Packed), nil, 1, fetch.ErrWithheld},
		{"it sends another", it, shelve(blobs[1:]...), shelve().with(blobs[0], blobs[1].Pack().Packed), 1, item.ErrInvalid},
		{"it names another", swapped, shelve(blobs...), nil, 0, item.ErrInvalid},
	} {
		t.Run(c.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				source := &batchSource{blobs: c.theirs}
				got, banned, err := newWorld(t, steady, 4, it).pullBatch(source, c.ours, c.sent)
				if !errors.Is(err, c.want) || banned != errors.Is(c.want, item.ErrInvalid) || source.asked.Load() != c.asked {
					t.Errorf("asked for %d blobs, banned: %v, error: %v", source.asked.Load(), banned, err)
				}
				if c.want == nil && !reflect.DeepEqual(got, []item.Item{it}) || c.want != nil && got != nil {
					t.Errorf("took %d items, or a changed one", len(got))
				}
			})
		})
	}
}

// Until the batch has been sent, its source has no more room for this asker.
func TestALargeBatchDoesNotKeepOutItsOwnBlobs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		blob := item.NewBlob(listItem(9, 5000, item.Blob{}).Parts[1].Data)
		it, source := listItem(0, 4<<20, blob), &batchSource{blobs: shelve(blob), places: 1}
		got, _, err := newWorld(t, steady, 4, it).pullBatch(source, nil, it)
		if err != nil || len(got) != 1 || source.asked.Load() == 0 {
			t.Errorf("took %d items after %d requests for the blob: %v", len(got), source.asked.Load(), err)
		}
	})
}

// Otherwise each later pull would begin again, and run out of time at the same place.
func TestABatchWhoseBlobsRunOutOfTimeKeepsItsFirstItems(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var blobs []item.Blob
		var items []item.Item
		for block := range uint64(100) {
			code := make([]byte, 24<<10)
			_, _ = rand.NewChaCha8([32]byte{byte(block)}).Read(code)
			blobs = append(blobs, item.NewBlob(code))
			items = append(items, listItem(block, 1000, blobs[block]))
		}
		slow := steady
		slow.Up = netsim.Mbit / 2
		got, banned, err := newWorld(t, slow, 4, items...).pullBatch(&batchSource{blobs: shelve(blobs...)}, nil, items...)
		if !errors.Is(err, context.DeadlineExceeded) || banned || len(got) < len(items)/4 || !reflect.DeepEqual(got, items[:len(got)]) {
			t.Errorf("took %d items, banned: %v, error: %v", len(got), banned, err)
		}
	})
}

func TestALongReplyIsNotTakenInBeforeItsTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		blobs := someBlobs(10)
		it := listItem(0, 1<<20, blobs...)
		var received atomic.Int64
		early := int64(-1)
		source := &batchSource{blobs: shelve(blobs...), places: 1, reader: fetch.Batch{Received: &received, BeforeGrowth: func(context.Context) error {
			time.Sleep(10 * time.Second)
			early = received.Load()
			return nil
		}}}
		if got, _, err := newWorld(t, steady, 4, it).pullBatch(source, nil, it); err != nil || len(got) != 1 || early < 0 || early > 5<<20 {
			t.Errorf("%d bytes came before the turn, and then %d items: %v", early, len(got), err)
		}
	})
}
