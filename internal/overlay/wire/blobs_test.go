package wire_test

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
)

func hashesOf(blobs ...item.Blob) (hashes wire.Blobs) {
	for _, blob := range blobs {
		hashes = append(hashes, blob.Hash())
	}
	return hashes
}

func holding(blobs ...item.Blob) func(item.BlobHash) (item.PackedBlob, error) {
	return func(hash item.BlobHash) (item.PackedBlob, error) {
		if i := slices.Index(hashesOf(blobs...), hash); i >= 0 {
			return blobs[i].Pack(), nil
		}
		return item.PackedBlob{}, errors.New("not held")
	}
}

func namingBatch(items ...item.Item) []byte {
	w := wire.NewItemWriter()
	for _, it := range items {
		w.Add(it.Pack(nil, item.Blob.Pack), nil)
	}
	return w.Bytes()
}

func TestBatchNamesItsFirstBlobsAndSendsTheRest(t *testing.T) {
	var blobs []item.Blob
	for i := range wire.MaxNamed + 3 {
		blobs = append(blobs, item.NewBlob(fmt.Append(nil, "code ", i)))
	}
	it := item.Item{Key: sample.Key, Parts: []item.Part{{Data: []byte("head"), Blobs: blobs}}}
	reply := namingBatch(it, it)
	if sent := bytes.Count(reply, []byte("code ")); sent != 2*3 {
		t.Errorf("%d blobs were sent", sent)
	}
	in := bufio.NewReader(bytes.NewReader(reply))
	if names, err := wire.ReadNames(in); err != nil || !slices.Equal(names, hashesOf(blobs[:wire.MaxNamed]...)) {
		t.Fatalf("read %d names, %v", len(names), err)
	}
	r := wire.NewItemReader(in, blobs[:wire.MaxNamed])
	for i := range 2 {
		if got, _, err := r.Next(); err != nil || !reflect.DeepEqual(got, it) {
			t.Errorf("item %d came out changed: %v", i, err)
		}
	}
}

func TestNamesAreWholeAndBounded(t *testing.T) {
	for _, c := range []struct {
		reply []byte
		want  error
	}{
		{namingBatch(), io.EOF},
		{codec.AppendBytes(nil, make([]byte, 33)), codec.ErrMalformed},
		{codec.AppendBytes(nil, make([]byte, 32*(wire.MaxNamed+1))), codec.ErrMalformed},
	} {
		if _, err := wire.ReadNames(bufio.NewReader(bytes.NewReader(c.reply))); !errors.Is(err, c.want) {
			t.Errorf("%d bytes gave %v, want %v", len(c.reply), err, c.want)
		}
	}
}

func TestAReplyOfBlobsIsBounded(t *testing.T) {
	blobs, random := make([]item.Blob, wire.MaxBlobsAsked), rand.NewChaCha8([32]byte{})
	for i := range blobs {
		raw := make([]byte, item.MaxBlobSize-100*(1-min(i, 1))) // the first two just fail to fill the reply
		_, _ = random.Read(raw)
		blobs[i] = item.NewBlob(raw)
	}
	q := hashesOf(blobs...)
	if same(t, wire.DecodeBlobs, q); len(q.Encode()) > transport.MaxRequest {
		t.Errorf("the request takes %d bytes", len(q.Encode()))
	}
	reply := q.Reply(holding(blobs...))
	if got, err := q.DecodeReply(reply); err != nil || !reflect.DeepEqual(got, blobs[:3]) || len(reply) > wire.MaxBlobReply {
		t.Errorf("%d blobs in %d bytes, %v", len(got), len(reply), err)
	}
}

func TestOnlyTheBlobsAskedForPass(t *testing.T) {
	a, b := item.NewBlob([]byte("a")), item.NewBlob([]byte("b"))
	q, all := hashesOf(a, shared, b), holding(a, shared, b)
	if got, err := q.DecodeReply(q.Reply(holding(a, b))); err != nil || !reflect.DeepEqual(got, []item.Blob{a}) {
		t.Errorf("a peer that lacks the second sent %d, %v", len(got), err)
	}
	for name, reply := range map[string][]byte{
		"out of order": hashesOf(a, b).Reply(all),
		"one too many": hashesOf(a, shared, b, b).Reply(all),
		"cut short":    q.Reply(all)[:5],
	} {
		if _, err := q.DecodeReply(reply); !errors.Is(err, item.ErrInvalid) && !errors.Is(err, codec.ErrMalformed) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func FuzzBlobs(f *testing.F) {
	q := hashesOf(shared, item.NewBlob(nil))
	for _, seed := range [][]byte{q.Encode(), q.Reply(holding(shared, item.NewBlob(nil))), namingBatch(sample, sample)} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		roundTrip(t, wire.DecodeBlobs, b)
		if blobs, err := q.DecodeReply(b); err == nil && !slices.Equal(hashesOf(blobs...), q[:len(blobs)]) {
			t.Errorf("other blobs passed: %x", hashesOf(blobs...))
		}
		if names, err := wire.ReadNames(bufio.NewReader(bytes.NewReader(b))); err == nil && len(names) > wire.MaxNamed {
			t.Errorf("%d names passed", len(names))
		}
	})
}
