package light_test

import (
	"errors"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/client/light"
	"github.com/larchain/tracewell/internal/lab/longtest"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

func stranger(n int) transport.Contact {
	return transport.Contact{ID: transport.ID(n), Addr: netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 9, 9}), uint16(n))}
}

func ban(t *testing.T, c *light.Client, n int) {
	c.Fetcher().Ban(t.Context(), stranger(n), transport.PublicKey{1}, item.ErrInvalid)
}

func TestBanFileThatCannotBeReadIsKept(t *testing.T) {
	n, dir := onLoopback(t), t.TempDir()
	first := open(t, n, dir)
	ban(t, first, 1)
	must(t, first.Close())
	paths, _ := filepath.Glob(filepath.Join(dir, "*", "bans-*"))
	if len(paths) != 1 {
		t.Fatalf("the ban files are %v", paths)
	}
	// A link to what is missing for now cannot be read even by root.
	away := filepath.Join(t.TempDir(), "away")
	must(t, errors.Join(os.Rename(paths[0], away), os.Symlink(away+"-back", paths[0])))
	second := open(t, n, dir)
	ban(t, second, 2)
	must(t, errors.Join(second.Close(), os.Rename(away, away+"-back")))

	third := open(t, n, dir)
	if must(t, third.Close()); !third.Fetcher().Banned(stranger(1)) || !third.Fetcher().Banned(stranger(2)) {
		t.Error("a ban is lost")
	}
}

func TestClientThatOpensWhileOthersMergeHasTheirBans(t *testing.T) {
	longtest.Skip(t)
	n, dir := onLoopback(t), t.TempDir()
	first := open(t, n, dir)
	ban(t, first, 1)
	must(t, first.Close())
	var mergers sync.WaitGroup
	var over atomic.Bool
	defer mergers.Wait()
	defer over.Store(true)
	for range 2 {
		c := open(t, n, dir)
		mergers.Go(func() {
			defer c.Close()
			for !over.Load() {
				ban(t, c, 2)
				_, _ = c.Newest(t.Context())
			}
		})
	}
	for range 300 {
		c := open(t, n, dir)
		if must(t, c.Close()); !c.Fetcher().Banned(stranger(1)) {
			t.Fatal("a ban is missing")
		}
	}
}

func TestStalledDiskHoldsUpNoRequest(t *testing.T) {
	n, dir := onLoopback(t), t.TempDir()
	c, err := light.Open(n.Root, dir)
	must(t, err)
	thaw := c.StallSaving()
	ban(t, c, 1)
	for block := range uint64(3) {
		traceOf(t, c, query.ByBlock(1+block), "callTracer")
	}
	thaw()
	must(t, c.Close())
	later := open(t, n, dir)
	if must(t, later.Close()); !later.Fetcher().Banned(stranger(1)) {
		t.Error("the ban was not saved when the disk came back")
	}
}

func TestAnotherPinsBansHoldUpNeitherOpenNorARefusal(t *testing.T) {
	n, dir := onLoopback(t), t.TempDir()
	old := open(t, n, dir)
	old.Fetcher().Ban(t.Context(), stranger(1), transport.PublicKey{1}, history.ErrInvalid)
	must(t, errors.Join(old.Close(), n.Archive.Mine(5), n.Publish()))
	for _, p := range n.Peers {
		p.Stop()
	}
	root, start := n.Archive.Root(n.Root.ShardBits, n.Root.Hosts, n.Root.Bootstrap), time.Now()
	c, err := light.Open(root, dir)
	must(t, err)
	defer c.Close()
	_, err = query.FindWithin(t.Context(), 10*time.Millisecond, query.Cached(c), query.ByBlock(4))
	if took := time.Since(start); !errors.Is(err, query.Unavailable) || took >= 2*transport.RetryTime {
		t.Errorf("got %v after %v", err, took)
	}
}

func TestAClientThatIsKilledKeepsItsCheckpoint(t *testing.T) {
	n, dir := onLoopback(t), t.TempDir()
	killed := open(t, n, dir)
	defer killed.Close()
	for range 2 {
		must(t, errors.Join(n.Archive.Mine(2), n.Publish()))
		newest, err := killed.Newest(t.Context())
		must(t, err)
		next := open(t, n, dir)
		kept := next.Fetcher().Anchor().Size() - 1
		if must(t, next.Close()); kept != newest || newest != n.Archive.Final() {
			t.Errorf("block %d was the newest, and after a restart block %d is", newest, kept)
		}
	}
}
