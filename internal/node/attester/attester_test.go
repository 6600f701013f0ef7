package attester

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/ledger"
	"github.com/larchain/tracewell/internal/node/archive"
	"github.com/larchain/tracewell/internal/node/feed"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

// folders returns the disks and public keys of new attesters.
func folders(n int) (disks []*disktest.Mem, keys []ed25519.PublicKey) {
	for i := range n {
		disks = append(disks, disktest.NewMem())
		keys = append(keys, must(Init(disks[i], nil)))
	}
	return disks, keys
}

func small(blocks uint64, keys []ed25519.PublicKey) archive.Config {
	return archive.Config{Seed: 1, BlockScale: 0.05, StateScale: 0.01, Blocks: blocks, Attesters: keys}
}

func node(t testing.TB, c archive.Config) *archive.Archive {
	a := must(archive.Open(t.Context(), c))
	t.Cleanup(func() { check(a.Close()) })
	return a
}

func config(dir disk.FS, s Source) Config {
	return Config{FS: dir, Source: s, Peers: blankPeers{}, Ledger: ledger.Config{Seed: 1, StateScale: 0.01}, Logger: slog.New(slog.DiscardHandler)}
}

// blankPeers answer, and remember nothing. So a test with them shows what the node and the attesters achieve alone.
type blankPeers struct{}

func (blankPeers) Newest(_ context.Context, root *history.Root) (history.Anchor, error) {
	return root.Anchor(), nil
}

// uselessRoot is a root file that lets the attester ask the peers, and under which no checkpoint verifies. It appears once a node has had one.
func (a *Attester) uselessRoot() (*history.Root, error) {
	if published, _ := a.Source.IsPublished(context.Background()); !published && a.Published == nil {
		return nil, fs.ErrNotExist
	}
	_, stranger, _ := ed25519.GenerateKey(nil)
	b := history.NewBuilder(a.chainID(), []ed25519.PrivateKey{a.key, stranger})
	b.Append(genesis())
	return b.Root(4), nil
}

var genesis = sync.OnceValue(func() [32]byte {
	return ledger.Genesis(must(ledger.New(config(nil, nil).Ledger)).State()).Header.Hash()
})

func start(t testing.TB, dir disk.FS, s Source) (a *Attester, stop func()) {
	return run(t, config(dir, s))
}

func run(t testing.TB, c Config) (a *Attester, stop func()) {
	a = must(Open(c))
	if c.Root == nil {
		a.Root = a.uselessRoot
	}
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { a.Run(ctx) })
	stop = func() {
		cancel()
		running.Wait()
	}
	t.Cleanup(stop)
	return a, stop
}

// settle lets attesters do all that they will.
func settle() { time.Sleep(3 * retryAfter) }

// signed returns the size of a node's checkpoint, as a bridge would verify it.
func signed(t *testing.T, root *history.Root, a *archive.Archive) uint64 {
	log := history.NewLog(must(history.ParseRoot(root.Marshal())))
	check(log.Pull(t.Context(), a))
	return log.Size()
}

func TestThreeOfFourSignAndTwoCannot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disks, keys := folders(4)
		a := node(t, small(600, keys))
		_, stopFirst := start(t, disks[0], a)
		_, stopSecond := start(t, disks[1], a)
		settle()
		if _, err := a.Checkpoint(t.Context()); !errors.Is(err, history.ErrBehind) {
			t.Fatalf("with two attesters, the checkpoint gives %v", err)
		}
		start(t, disks[2], a)
		start(t, disks[3], a)
		check(a.AwaitQuorum(t.Context()))
		root := a.Root(4, history.BySubnet, nil)
		for i, step := range []struct {
			change func()
			want   uint64
		}{{func() {}, 606}, {stopFirst, 611}, {stopSecond, 611}, {func() { start(t, disks[0].PowerLoss(nil), a) }, 621}} {
			step.change()
			check(a.Mine(5))
			settle()
			if got := signed(t, root, a); got != step.want {
				t.Errorf("after step %d the checkpoint has %d blocks, want %d", i, got, step.want)
			}
		}
	})
}

// recorded keeps the signatures that a node is sent.
type recorded struct {
	Source
	votes []history.Vote
}

func (r *recorded) Cast(ctx context.Context, v history.Vote) (uint64, error) {
	if v.Signature != nil {
		r.votes = append(r.votes, v)
	}
	return r.Source.Cast(ctx, v)
}

// The disk fails at each of its operations in turn, and then loses power. The attester comes back to a node that has forked.
func TestNoRestartLeadsToASecondHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disks, keys := folders(1)
		honest := node(t, small(3, keys))
		var forks []*archive.Archive
		for _, more := range []int{2, 10} { // the same size, and longer
			fork := node(t, small(1, keys))
			check(fork.Reorg(archive.Depth - 1))
			check(fork.Mine(more))
			forks = append(forks, fork)
		}
		sawSigned, sawUnsigned := false, false
		for failAt := range 40 {
			dir, first := disks[0].Clone(), &recorded{Source: honest}
			a := must(Open(config(dir, first)))
			a.Root = a.uselessRoot
			left := failAt / 2
			dir.SetFault(func(disktest.Op, string) error {
				if left--; left < 0 {
					return errors.New("I/O error")
				}
				return nil
			})
			ctx, cancel := context.WithTimeout(t.Context(), 3*retryAfter)
			a.Run(ctx)
			cancel()
			if len(first.votes) == 0 {
				if sawUnsigned = true; a.Status().State != DiskFailing {
					t.Errorf("with a failing disk: %+v", a.Status())
				}
				continue
			}
			sawSigned = true
			second := &recorded{Source: proposing{forks[failAt%2]}}
			a, stop := start(t, dir.PowerLoss(rand.New(rand.NewPCG(1, uint64(failAt)))), second)
			settle()
			stop()
			if a.Status().State != Refusing {
				t.Errorf("offered a fork: %+v", a.Status())
			}
			for _, v := range second.votes {
				if !bytes.Equal(v.Signature, first.votes[0].Signature) {
					t.Fatalf("it signed a second history, of size %d", v.Size)
				}
			}
		}
		if !sawSigned || !sawUnsigned {
			t.Errorf("signed %v, and unsigned %v", sawSigned, sawUnsigned)
		}
	})
}

// proposing is a node that proposes all its final blocks, and rejects any signature of that size.
type proposing struct{ *archive.Archive }

func (p proposing) Cast(_ context.Context, v history.Vote) (uint64, error) {
	if v.Size == p.Final()+1 {
		return 0, history.ErrConflict
	}
	return p.Final() + 1, nil
}

type spoiled struct {
	*archive.Archive
	spoil func([]item.Item) []item.Item
}

func (s spoiled) Items(ctx context.Context, block uint64) ([]item.Item, error) {
	items, err := s.Archive.Items(ctx, block)
	if block == 5 {
		items = s.spoil(items)
	}
	return items, err
}

// flaky is a node that fails every so many requests for a block.
type flaky struct {
	*archive.Archive
	every uint64
	asked atomic.Uint64
}

func (f *flaky) Items(ctx context.Context, block uint64) ([]item.Item, error) {
	if f.asked.Add(1)%f.every == 0 {
		return nil, errors.New("bad gateway")
	}
	return f.Archive.Items(ctx, block)
}

func TestAFailedRequestKeepsTheBlocksBeforeIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disks, keys := folders(1)
		a, _ := start(t, disks[0], &flaky{Archive: node(t, small(100, keys)), every: 23})
		time.Sleep(5 * time.Minute)
		if got := a.Status(); got.State != Signing || got.Checked != 101 {
			t.Errorf("the attester is %+v", got)
		}
	})
}

// stalling is a disk whose syncs wait for their turn.
type stalling struct {
	disk.FS
	turn chan struct{}
}

func (s stalling) Sync(name string) error {
	s.turn <- struct{}{}
	<-s.turn
	return s.FS.Sync(name)
}

func TestAStalledDiskShowsInHealth(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disks, keys := folders(1)
		n, dir := node(t, small(2, keys)), stalling{disks[0], make(chan struct{}, 1)}
		a, _ := start(t, dir, n)
		settle()
		dir.turn <- struct{}{}
		check(n.Mine(1))
		time.Sleep(time.Minute)
		during := a.Status()
		<-dir.turn
		settle()
		if _, well := during.Health(); well || during.State != DiskFailing || a.Status().State != Signing {
			t.Errorf("during the stall the attester is %+v, and then %+v", during, a.Status())
		}
	})
}

func TestWhatDoesNotCheckIsNotSigned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disks, keys := folders(1)
		a, other := node(t, small(9, keys)), small(9, keys)
		other.Seed++
		for want, s := range map[string]Source{
			"another block 0": node(t, other),
			"no bundle":       spoiled{a, func([]item.Item) []item.Item { return nil }},
			"parts, not": spoiled{a, func(items []item.Item) []item.Item {
				items[0].Parts = items[0].Parts[:1]
				return items
			}},
			"block 5, transaction": spoiled{a, func(items []item.Item) []item.Item {
				last := &items[0].Parts[len(items[0].Parts)-1]
				last.Data = slices.Clone(last.Data)
				last.Data[len(last.Data)-1]++
				return items
			}},
		} {
			seen := &recorded{Source: s}
			attester, stop := start(t, disks[0].Clone(), seen)
			settle()
			stop()
			if got := attester.Status(); got.State != Refusing || !strings.Contains(got.Advice, want) || len(seen.votes) > 0 {
				t.Errorf("%d votes, and %+v; want a refusal with %q", len(seen.votes), got, want)
			}
		}
	})
}

func TestANodeCountsOnlyItsAttestersOnItsHistory(t *testing.T) {
	disks, keys := folders(2)
	server := httptest.NewServer(node(t, small(2, keys[:1])).FeedHandler())
	defer server.Close()
	remote := feed.NewRemote(server.URL)
	defer remote.Close()
	if _, err := remote.Cast(t.Context(), history.Vote{Attester: keys[1]}); err == nil || !strings.Contains(err.Error(), "not one of this chain's attesters") {
		t.Errorf("a stranger's vote gives %v", err)
	}
	var invented history.Frontier
	for range 3 {
		invented, _ = invented.Extend(larchain.DefaultChainID, [32]byte{})
	}
	if _, err := remote.Cast(t.Context(), invented.Sign(1, must(load(disks[0])).key)); !errors.Is(err, history.ErrConflict) {
		t.Errorf("a vote on another history gives %v", err)
	}
	if _, err := remote.Checkpoint(t.Context()); !errors.Is(err, history.ErrBehind) {
		t.Errorf("afterwards the checkpoint gives %v", err)
	}
}

func TestARestoredNodeGetsCheckpointsOnceItHasGrownBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disks, keys := folders(4)
		first := node(t, small(12, keys))
		for _, d := range disks[:3] {
			_, stop := start(t, d, first)
			settle()
			stop()
		}
		root, restored := first.Root(4, history.BySubnet, nil), node(t, small(5, keys))
		for _, d := range disks[1:] { // two are past its first proposal, one is not, and one is down
			start(t, d, restored)
		}
		settle()
		check(restored.Mine(10))
		settle()
		if size := signed(t, root, restored); size != 16 {
			t.Errorf("%d blocks are signed, of 16", size)
		}
	})
}

// The node's disk is not mounted, and the root file is on it too.
func TestANewFolderDoesNotTakeOverAChainThatIsUnderWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disks, keys := folders(1)
		mounted, unmounted := small(2, keys), small(2, keys)
		mounted.Dir, unmounted.Dir = t.TempDir(), t.TempDir()
		// run returns the error of a user's transaction, and of the checkpoint some blocks later.
		run := func(c archive.Config, blocks int) (sent, checkpoint error) {
			a := node(t, c)
			_, stop := start(t, disks[0], a)
			settle()
			sent = a.Send(&larchain.Transaction{From: a.Funded()[blocks%10], To: new(larchain.Address), Gas: 21_000})
			_ = a.Mine(blocks)
			settle()
			stop()
			_, checkpoint = a.Checkpoint(t.Context())
			check(a.Close())
			return sent, checkpoint
		}
		check(errors.Join(run(mounted, 120)))
		for i := range 2 {
			if sent, checkpoint := run(unmounted, 200); sent == nil || checkpoint == nil {
				t.Errorf("start %d on the new folder: a transaction gives %v, and the checkpoint %v", i, sent, checkpoint)
			}
		}
		if err := errors.Join(run(mounted, 401)); err != nil {
			t.Errorf("with its disk back: %v", err)
		}
	})
}

func TestANewFolderDoesNotTakeOverAShorterChain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disks, keys := folders(1)
		mounted, unmounted := small(2, keys), small(200, keys)
		mounted.Dir, unmounted.Dir = t.TempDir(), t.TempDir()
		for i, c := range []archive.Config{mounted, unmounted, unmounted, mounted} {
			a := node(t, c)
			_, stop := start(t, disks[0], a)
			settle()
			stop()
			err := a.Send(&larchain.Transaction{From: a.Funded()[i], To: new(larchain.Address), Gas: 21_000})
			if check(a.Close()); (err == nil) != (c.Dir == mounted.Dir) {
				t.Errorf("at start %d a transaction gives %v", i, err)
			}
		}
	})
}

// cutOff fails to give any block from some number on.
type cutOff struct {
	Source
	from uint64
}

func (c cutOff) Items(ctx context.Context, block uint64) ([]item.Item, error) {
	if block >= c.from {
		return nil, errors.New("cut off")
	}
	return c.Source.Items(ctx, block)
}

func TestANewFolderDoesNotTakeOverFromAnAttesterInMidCheck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disks, keys := folders(1)
		c := small(0, keys)
		c.Dir = t.TempDir()
		for _, c.Blocks = range []uint64{2, 10} {
			a := node(t, c)
			_, stop := start(t, disks[0], cutOff{a, 6})
			settle()
			stop()
			check(a.Close())
		}
		c.Dir, c.Blocks = t.TempDir(), 20
		a := node(t, c)
		start(t, disks[0], a)
		settle()
		if _, err := a.Checkpoint(t.Context()); err == nil {
			t.Error("the new chain is signed")
		}
	})
}

// Each start proposes more. The one attester that is there signs the first proposal, and may get part of the way to the second.
func TestANewChainGetsItsQuorumAfterRestarts(t *testing.T) {
	for _, reached := range []uint64{3, 6} {
		synctest.Test(t, func(t *testing.T) {
			disks, keys := folders(2)
			c := small(0, keys)
			c.Dir = t.TempDir()
			for _, c.Blocks = range []uint64{2, 10} {
				a := node(t, c)
				_, stop := start(t, disks[0], cutOff{a, reached})
				settle()
				stop()
				check(a.Close())
			}
			c.Blocks = 20
			a := node(t, c)
			start(t, disks[0], a)
			start(t, disks[1], a)
			settle()
			if _, err := a.Checkpoint(t.Context()); err != nil {
				t.Errorf("with an attester that had checked %d blocks: %v", reached, err)
			}
		})
	}
}

func TestARestartedNodeTakesNoTransactionBeforeItsQuorum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disks, keys := folders(1)
		c := small(2, keys)
		c.Dir = t.TempDir()
		a := node(t, c)
		tx := &larchain.Transaction{From: a.Funded()[0], To: new(larchain.Address), Gas: 21_000}
		if a.Send(tx) == nil || a.Reorg(1) == nil {
			t.Fatal("a new folder may stand in for one that is not mounted, so it must take none either")
		}
		check(a.Close())
		a = node(t, c)
		if a.Send(tx) == nil || a.Reorg(1) == nil || a.Mine(1) != nil {
			t.Error("before its quorum, it must take the ledger's blocks, and no others")
		}
		start(t, disks[0], a)
		settle()
		check(errors.Join(a.Send(tx), a.Reorg(1)))
	})
}

func TestOneAttesterCannotKeepTheProposalMoving(t *testing.T) {
	disks, keys := folders(4)
	a := node(t, small(2, keys))
	ended, cancel := context.WithCancel(t.Context())
	cancel() // so a vote waits for nothing
	for range 3 {
		check(a.Mine(1))
		var ahead history.Frontier
		for _, hash := range must(a.HeaderHashes(ended, 0, int(a.Final()+1))) {
			ahead, _ = ahead.Extend(larchain.DefaultChainID, hash)
		}
		if proposed := must(a.Cast(ended, ahead.Sign(larchain.DefaultChainID, must(load(disks[0])).key))); proposed != 4 {
			t.Errorf("after a vote on %d blocks, %d are proposed", ahead.Size(), proposed)
		}
	}
}

func TestAFolderWithoutItsHistorySignsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disks, keys := folders(1)
		_, stop := start(t, disks[0], node(t, small(9, keys)))
		settle()
		stop()
		if again := must(Init(disks[0], nil)); !again.Equal(keys[0]) {
			t.Error("a second init changed the key")
		}
		text := must(disk.ReadFile(disks[0], savedFile))
		for name, spoil := range map[string]func(disk.FS) error{
			"removed": func(dir disk.FS) error { return dir.Remove(savedFile) },
			"cut":     func(dir disk.FS) error { return dir.Truncate(savedFile, 50) },
			"changed": func(dir disk.FS) error { return dir.WriteAt(savedFile, []byte("AAAAAAAA"), 50) },
			"later": func(dir disk.FS) error {
				return disk.Replace(dir, savedFile, bytes.Replace(text, []byte(":1"), []byte(":2"), 1))
			},
			"keyless": func(dir disk.FS) error { return dir.Remove(keyFile) },
		} {
			dir := disks[0].Clone()
			check(spoil(dir))
			_, errInit := Init(dir, nil)
			if _, err := Open(config(dir, nil)); err == nil || errInit == nil {
				t.Errorf("%s: Init gives %v, and Open %v", name, errInit, err)
			}
		}
	})
}

func FuzzParseSaved(f *testing.F) {
	one, _ := history.Frontier{}.Extend(larchain.DefaultChainID, [32]byte{})
	f.Add(fmt.Appendf(nil, `{"version":1,"checkpoint":%q}`, must(one.MarshalText())))
	f.Fuzz(func(t *testing.T, text []byte) {
		if s, err := parseSaved(text); err == nil {
			if next, _ := s.History.Extend(larchain.DefaultChainID, [32]byte{}); next.Size() != s.History.Size()+1 {
				t.Errorf("size %d grew to %d", s.History.Size(), next.Size())
			}
		}
	})
}

// BenchmarkFirstQuorum has one attester check a ledger of the usual scale over HTTP, from block 0.
func BenchmarkFirstQuorum(b *testing.B) {
	for _, blocks := range []uint64{10, 1000, 10_000} {
		b.Run(fmt.Sprint(blocks), func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				disks, keys := folders(1)
				a := node(b, archive.Config{Seed: 1, Blocks: blocks, Attesters: keys})
				server := httptest.NewServer(a.FeedHandler())
				c := config(disks[0], feed.NewRemote(server.URL))
				c.Ledger.StateScale = 1
				attester := must(Open(c))
				ctx, stop := context.WithCancel(b.Context())
				b.StartTimer()
				attester.Root = attester.uselessRoot
				go attester.Run(ctx)
				check(a.AwaitQuorum(ctx))
				stop()
				server.Close()
			}
		})
	}
}
