package attester

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/larchain/chainindex"
	"github.com/larchain/tracewell/internal/node/archive"
	"github.com/larchain/tracewell/internal/node/feed"
	"github.com/larchain/tracewell/internal/node/indexer"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/index"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

func withIndex(c archive.Config, folder disk.FS) archive.Config {
	c.Index, c.IndexFS = true, folder
	return c
}

type indexFeed interface {
	history.Feed
	IndexSize(context.Context) (uint64, error)
	IndexItem(context.Context, item.Key) (item.Item, error)
}

// verifyIndex checks every page and tile of some first blocks as a peer would, and returns the first error.
func verifyIndex(t *testing.T, root *history.Root, feed indexFeed, size uint64) error {
	log := history.NewLog(root)
	check(log.Pull(t.Context(), feed))
	for block := range size {
		check(log.Fill(t.Context(), feed, block/history.EpochSize))
		for key := range index.KeysOf(block) {
			it, err := feed.IndexItem(t.Context(), key)
			if err == nil {
				_, err = item.Verify(chainindex.ForHolder(root), key, must(log.Header(block)), it.Parts)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func wantIndex(t *testing.T, a *archive.Archive) {
	t.Helper()
	if size := must(a.IndexSize(t.Context())); size != a.Final()+1 {
		t.Fatalf("the index is signed for %d blocks, want %d", size, a.Final()+1)
	}
	if err := verifyIndex(t, a.Root(4, history.BySubnet, nil), a, a.Final()+1); err != nil {
		t.Fatal(err)
	}
}

func indexFiles(folder disk.FS) (names []string) {
	for name, size := range must(disk.List(folder)) {
		if strings.HasPrefix(name, "index-") && size > 0 {
			names = append(names, name)
		}
	}
	return names
}

func TestAChainThatWasSignedWithNoIndexGainsOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disks, keys := folders(4)
		old := node(t, small(600, keys))
		for _, folder := range disks {
			_, stop := start(t, folder, old)
			settle()
			if stop(); len(indexFiles(folder)) > 0 {
				t.Fatal("an attester built an index that its node does not keep")
			}
		}
		a := node(t, withIndex(small(600, keys), disktest.NewMem()))
		start(t, disks[3], a)
		start(t, disks[1], a)
		if settle(); must(a.IndexSize(t.Context())) != 0 {
			t.Fatal("two of four attesters count as a quorum")
		}
		start(t, disks[0], a)
		settle()
		wantIndex(t, a)
		check(a.Mine(50))
		settle()
		wantIndex(t, a)
	})
}

// The index's files fail at each of their operations in turn, and then the attester loses power.
func TestCheckpointsOutlastAFailingIndexWhichCarriesOnAfterACrash(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disks, keys := folders(1)
		for step := int32(0); ; step++ {
			folder, a := disks[0].Clone(), node(t, withIndex(small(64, keys), disktest.NewMem()))
			var done atomic.Int32
			folder.SetFault(func(op disktest.Op, name string) error {
				if op.Changes() && strings.HasPrefix(name, "index-") && done.Add(1) > step {
					return errors.New("injected")
				}
				return nil
			})
			attester, stop := start(t, folder, a)
			check(a.AwaitQuorum(t.Context()))
			check(a.Mine(2))
			settle()
			failed, status := done.Load() > step, attester.Status()
			if stop(); status.State != Signing || status.Checked != 67 || (status.IndexAdvice != "") != failed {
				t.Fatalf("with a failure at step %d, the status is %+v", step, status)
			}
			_, stop = start(t, folder.PowerLoss(rand.New(rand.NewPCG(uint64(step), 0))), a)
			settle()
			stop()
			if wantIndex(t, a); !failed {
				return
			}
		}
	})
}

// twoFaced gives the blocks of another chain, and notes how far it is sent signatures on the index.
type twoFaced struct {
	Source
	other  atomic.Pointer[archive.Archive]
	signed atomic.Uint64
}

func (s *twoFaced) Items(ctx context.Context, block uint64) ([]item.Item, error) {
	return s.other.Load().Items(ctx, block)
}

func (s *twoFaced) CastIndex(ctx context.Context, v indexer.Vote) (uint64, error) {
	s.signed.Store(max(s.signed.Load(), v.To))
	return s.Source.CastIndex(ctx, v)
}

func TestNoTableOfAnotherHistoryIsSigned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disks, keys := folders(1)
		_, stop := start(t, disks[0], node(t, small(600, keys)))
		settle()
		stop()
		forked := small(600, keys)
		forked.BlockScale *= 2
		a := node(t, withIndex(small(600, keys), disktest.NewMem()))
		source := &twoFaced{Source: a}
		source.other.Store(node(t, forked))
		attester, _ := start(t, disks[0], source)
		if settle(); source.signed.Load() > 0 || attester.Status().IndexAdvice == "" {
			t.Fatalf("it signed %d blocks of another chain, with the status %+v", source.signed.Load(), attester.Status())
		}
		source.other.Store(a)
		settle()
		settle()
		wantIndex(t, a)
	})
}

func TestDamageToAnyFileOfTheIndexIsMended(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disks, keys := folders(1)
		sound := disktest.NewMem()
		_, stop := start(t, disks[0], node(t, withIndex(small(70, keys), sound)))
		settle()
		stop()
		for _, name := range indexFiles(sound) {
			nodes, own := sound.Clone(), disks[0].Clone()
			for _, folder := range []disk.FS{nodes, own} {
				if size, err := folder.Size(name); err == nil {
					check(folder.WriteAt(name, []byte("damage"), size/2))
				}
			}
			a := node(t, withIndex(small(70, keys), nodes))
			_, stop := start(t, own, a)
			settle()
			_ = verifyIndex(t, a.Root(4, history.BySubnet, nil), a, 71) // a read is what finds most damage
			check(a.Mine(60))
			time.Sleep(time.Minute)
			t.Log(name)
			wantIndex(t, a)
			stop()
		}
	})
}

func TestTheIndexIsSignedAndReadOverHTTP(t *testing.T) {
	disks, keys := folders(1)
	remote := func(a *archive.Archive) *feed.Remote {
		server := httptest.NewServer(a.Handler())
		t.Cleanup(server.Close)
		return feed.NewRemote(server.URL)
	}
	without := remote(node(t, small(1, keys)))
	_, unread := without.IndexSize(t.Context())
	if _, uncast := without.CastIndex(t.Context(), indexer.Vote{Attester: keys[0]}); !errors.Is(unread, index.ErrNone) || !errors.Is(uncast, index.ErrNone) {
		t.Errorf("a node with no index gives %v and %v", unread, uncast)
	}
	a := node(t, withIndex(small(600, keys), disktest.NewMem()))
	feed := remote(a)
	for name, vote := range map[string]indexer.Vote{
		"a stranger's":    {Attester: make([]byte, 32)},
		"a forged":        {Attester: keys[0], To: 1, Signatures: make([]byte, 64)},
		"a short":         {Attester: keys[0], To: 2, Signatures: make([]byte, 64)},
		"a back to front": {Attester: keys[0], From: 2, To: 1},
	} {
		if _, err := feed.CastIndex(t.Context(), vote); err == nil {
			t.Errorf("%s vote was taken", name)
		}
	}
	start(t, disks[0], feed)
	check(a.AwaitQuorum(t.Context()))
	for must(feed.IndexSize(t.Context())) < 601 {
		time.Sleep(10 * time.Millisecond)
	}
	check(verifyIndex(t, a.Root(4, history.BySubnet, nil), feed, 601))
}
