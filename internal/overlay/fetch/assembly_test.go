package fetch_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/base/panics"
	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

// collidingBlobs returns a blob of the greatest size and a short one that have the same short hash.
func collidingBlobs() (large, small item.Blob) {
	const tries = 1 << 11
	filler := bytes.Repeat([]byte{1}, item.MaxBlobSize-8)
	seen := map[wire.ShortHash]int{}
	for i := range tries {
		seen[wire.Short(sha256.Sum256(fmt.Appendf(slices.Clip(filler), "%08d", i)))] = i
	}
	for i := 0; ; i++ {
		if j, ok := seen[wire.Short(sha256.Sum256(fmt.Append(nil, i)))]; ok {
			return item.NewBlob(fmt.Appendf(filler, "%08d", j)), item.NewBlob(fmt.Append(nil, i))
		}
	}
}

func TestPartThatTheClientsOwnBlobsMakeTooLargeIsNoLie(t *testing.T) {
	large, small := collidingBlobs()
	many := listItem(1, 10, small)
	many.Parts[1].Blobs = slices.Repeat([]item.Blob{small}, item.MaxSize/item.MaxBlobSize+1)
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, wan, 20, listItem(0, 10, large), many)
		c := w.client()
		w.place(0, w.ranked(0)[:8])
		w.place(1, w.ranked(1)[:8])
		w.mustGet(c, 0, 0)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		result, err := c.Get(ctx, fetch.Want{Key: many.Key, Verifier: anyBlobs{}})
		if err != nil || item.Size(result.Parts) != item.Size(many.Parts) || len(c.banned) > 0 {
			t.Errorf("got %d bytes and %v, and banned %v", item.Size(result.Parts), err, c.banned)
		}
	})
}

// anyBlobs is a listVerifier that looks only at the first blob of each part.
type anyBlobs struct{ item.Check }

func (anyBlobs) Open(key item.Key, header history.Proven, head item.Part) (item.Check, error) {
	check, err := listVerifier{}.Open(key, header, head)
	return anyBlobs{check}, err
}

func (c anyBlobs) Feed(p item.Part) error {
	p.Blobs = p.Blobs[:1]
	return c.Check.Feed(p)
}

func TestPanicWhileAReplyIsReadReachesTheCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, wan, 20, listItem(0, 10, someBlobs(1)...))
		w.place(0, w.ranked(0)[:8])
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		err := panics.Catch(func() error {
			_, err := w.client().Get(ctx, fetch.Want{Key: item.BundleKey(0), Room: func(int) error { panic("broken") }})
			return err
		})
		if _, caught := errors.AsType[*panics.Error](err); !caught {
			t.Errorf("got %v", err)
		}
	})
}

func TestJunkBehindTheClientsOwnBlobsIsALie(t *testing.T) {
	large, _ := collidingBlobs()
	second := listItem(1, 10, large)
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, wan, 20, listItem(0, 10, large), second)
		c := w.client()
		w.place(0, w.ranked(0)[:8])
		w.mustGet(c, 0, 0)
		for _, p := range w.place(1, w.ranked(1)[:8]) {
			p.behave(func(_ context.Context, q wire.Read, honest []byte) []byte {
				if len(q.Have) == 0 {
					return honest
				}
				junk := item.PackedPart{Data: []byte("junk"), Blobs: slices.Repeat([]item.PackedBlob{{Hash: large.Hash()}}, item.MaxSize/item.MaxBlobSize+1)}
				return q.EncodeParts(nil, []item.PackedPart{junk})
			})
		}
		if w.mustGet(c, 1, 0); len(c.banned) == 0 {
			t.Error("nobody is banned")
		}
	})
}

// zerosItem returns an item whose one part has some of the largest blobs, which pack to almost nothing.
func zerosItem(blobs int) item.Item {
	zeros := make([]item.Blob, blobs)
	for i := range zeros {
		zeros[i] = item.NewBlob(make([]byte, item.MaxBlobSize-i))
	}
	it := listItem(0, 10, zeros[0])
	all := hashOf(zeros)
	it.Parts[1].Blobs = zeros
	copy(it.Parts[0].Data[32:], all[:])
	return it
}

func TestBlobsAreCountedAsTheyAreUnpacked(t *testing.T) {
	it := zerosItem(100)
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, wan, 8, it)
		w.place(0, w.peers)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		var kept atomic.Int64
		c, full := w.client(), errors.New("no more room")
		_, err := c.Get(ctx, fetch.Want{Key: it.Key, Room: func(bytes int) error {
			if kept.Add(int64(bytes)) > 1<<20 {
				return full
			}
			return nil
		}})
		if !errors.Is(err, full) || kept.Load() > 2<<20 || len(c.banned) > 0 {
			t.Errorf("got %v after %d bytes, and banned %v", err, kept.Load(), c.banned)
		}
	})
}

func TestLiarsDoNotUseUpARequestsRoom(t *testing.T) {
	it, swollen := listItem(0, 10, someBlobs(1)...), zerosItem(100).Pack(nil, item.Blob.Pack).Parts[1]
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, delayed(10*time.Millisecond), 8, it)
		w.place(0, w.peers)[0].behave(late(900 * time.Millisecond))
		for _, p := range w.peers[1:] {
			lie := *p.held[it.Key]
			lie.Parts = []item.PackedPart{lie.Parts[0], swollen}
			p.held[it.Key] = &lie
		}
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		var kept atomic.Int64
		c := w.client()
		if _, err := c.Get(ctx, fetch.Want{Key: it.Key, Room: func(bytes int) error {
			if kept.Add(int64(bytes)) > 10<<20 {
				return errors.New("no more room")
			}
			return nil
		}}); err != nil || len(c.banned) < 7 {
			t.Errorf("got %v after %d bytes, and banned %d", err, kept.Load(), len(c.banned))
		}
	})
}
