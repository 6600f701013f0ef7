package follower_test

import (
	"compress/gzip"
	"context"
	"crypto/ed25519"
	"errors"
	"io/fs"
	"log/slog"
	"math"
	"net/http/httptest"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/chain"
	"github.com/larchain/tracewell/internal/ethereum"
	"github.com/larchain/tracewell/internal/ethereum/bundle"
	. "github.com/larchain/tracewell/internal/ethereum/ethereumtest" //nolint:revive // its words are these tests'
	"github.com/larchain/tracewell/internal/ethereum/execution"
	"github.com/larchain/tracewell/internal/lab/longtest"
	"github.com/larchain/tracewell/internal/node/attester"
	"github.com/larchain/tracewell/internal/node/feed"
	"github.com/larchain/tracewell/internal/node/follower"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/history/historytest"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

var (
	quiet = slog.New(slog.DiscardHandler)
	key   = historytest.Attesters(1)[0]
)

// A node shows a chain, final up to some block.
type node struct {
	mu    sync.Mutex
	chain *Node
	final uint64
	down  bool
}

func whole(n *Node) *node { return &node{chain: n, final: uint64(len(n.Blocks) - 1)} }

func (n *node) set(c *Node, final uint64, down bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.chain, n.final, n.down = c, final, down
}

func (n *node) Final(context.Context) (uint64, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.down {
		return 0, errors.New("connection refused")
	}
	return n.final, nil
}

func (n *node) Block(ctx context.Context, number uint64) (*types.Block, error) {
	if final, err := n.Final(ctx); err != nil || number > final {
		return nil, errors.Join(err, errors.New("the block is not final"))
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.chain.Chain.GetBlockByNumber(number), nil
}

func (n *node) FinalHash(ctx context.Context, number uint64) (chain.Hash, error) {
	block, err := n.Block(ctx, number)
	if err != nil {
		return chain.Hash{}, err
	}
	return chain.Hash(block.Hash()), nil
}

func (n *node) Hash(_ context.Context, number uint64) (chain.Hash, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.down || number > n.final {
		return chain.Hash{}, errors.New("it has none")
	}
	return chain.Hash(n.chain.Chain.GetBlockByNumber(number).Hash()), nil
}

func configOf(t *testing.T, n *Node) follower.Config {
	return follower.Config{
		Dir: t.TempDir(), Genesis: n.Genesis, Rules: n.Rules, Node: whole(n), Logger: quiet, Attesters: []ed25519.PublicKey{key.Public().(ed25519.PublicKey)},
	}
}

// A running follower is read through its feed.
type running struct {
	*follower.Follower
	feed  *feed.Remote
	ended chan error
	stop  func()
}

func start(t *testing.T, c follower.Config) running {
	t.Helper()
	f, err := follower.Open(c)
	if err != nil {
		t.Fatal(err)
	}
	server, ended, done := httptest.NewServer(f.Handler()), make(chan error, 1), make(chan struct{})
	ctx, cancel := context.WithCancel(t.Context())
	go func() { ended <- f.Run(ctx); close(done) }()
	r := running{f, feed.NewRemote(server.URL), ended, sync.OnceFunc(func() {
		cancel()
		<-done
		server.CloseClientConnections()
		server.Close()
		if err := f.Close(); err != nil {
			t.Error(err)
		}
	})}
	t.Cleanup(r.stop)
	return r
}

// await has no deadline but the test's, so a busy machine cannot fail it.
func await(holds func() bool) {
	for !holds() {
		time.Sleep(10 * time.Millisecond)
	}
}

func (r running) await(t *testing.T, state follower.State, stored int) follower.Status {
	t.Helper()
	var s follower.Status
	await(func() bool {
		if s = r.Status(); len(r.ended) > 0 {
			t.Fatalf("the follower has ended with %v, at %+v", <-r.ended, s)
		} else if s.State == follower.Refusing && state != follower.Refusing {
			t.Fatal(s.Advice)
		}
		return s.State == state && s.Stored == uint64(stored)
	})
	return s
}

// hasChain compares all that the feed gives with the bundles that are cut from an archive's state.
func (r running) hasChain(t *testing.T, n *Node) {
	t.Helper()
	r.await(t, follower.Following, len(n.Blocks))
	for number, want := range n.Blocks[1:] {
		block := uint64(number + 1)
		var parts []item.Part
		for part, err := range r.feed.Parts(t.Context(), block) {
			parts = append(parts, Must(part, err))
		}
		if !sameParts(parts, want.Whole) || !sameParts(Must(r.feed.Items(t.Context(), block))[0].Parts, want.Bundle.Parts) {
			t.Errorf("block %d has other parts", block)
		}
		holder := bundle.ForHolder(n.Rules)
		locators, _, err := r.feed.Locators(t.Context(), blockset.One(block), item.Prefixes{Last: math.MaxUint32})
		if want := holder.Locators(Must(holder.Open(want.Bundle.Key, n.Proven(block), want.Bundle.Parts[0]))); err != nil || !reflect.DeepEqual(locators, want) {
			t.Errorf("block %d has %d locators, not %d: %v", block, len(locators), len(want), err)
		}
	}
	if _, err := r.feed.Items(t.Context(), uint64(len(n.Blocks))); !errors.Is(err, history.ErrBehind) {
		t.Errorf("the block after the last gives %v", err)
	}
}

func sameParts(a, b []item.Part) bool {
	flat := func(parts []item.Part) (all []string) {
		for _, p := range parts {
			all = append(all, "data", string(p.Data))
			for _, blob := range p.Blobs {
				all = append(all, string(blob.Bytes()))
			}
		}
		return all
	}
	return reflect.DeepEqual(flat(a), flat(b))
}

// attest runs the only attester of a network that has no peers yet.
func (r running) attest(t *testing.T, rules *ethereum.Rules, own *node) *attester.Attester {
	folder := disktest.NewMem()
	Must(attester.Init(folder, key))
	a := Must(attester.Open(attester.Config{
		FS: folder, Source: r.feed, Logger: quiet, Root: func() (*history.Root, error) { return nil, fs.ErrNotExist },
		Ethereum: &attester.Ethereum{Chain: execution.ForAttester(rules), Parts: r.feed.Parts, FinalHash: own.FinalHash},
	}))
	var run sync.WaitGroup
	run.Go(func() { a.Run(t.Context()) })
	t.Cleanup(run.Wait)
	return a
}

// grown returns a chain whose blocks from some number on depend on a variant.
func grown(t *testing.T, genesis *core.Genesis, blocks, from int, variant byte) *Node {
	n := NewNode(genesis)
	t.Cleanup(n.Close)
	for i := 1; i <= blocks; i++ {
		n.Mine(func(m Miner) {
			if value := byte(1); i%16 == 1 || i == from {
				if i >= from {
					value += variant
				}
				m.Send(&Store, 200_000, Words(byte(i), value))
			}
		})
	}
	return n
}

func pinOf(n *Node, size int) *history.Anchor {
	b := history.NewBuilder(n.Rules.ChainID(), []ed25519.PrivateKey{key})
	for _, block := range n.Blocks[:size] {
		b.Append(block.Leaf)
	}
	return new(b.Root(8).Anchor())
}

func TestAChainThroughEveryForkIsFedAndSigned(t *testing.T) {
	t.Parallel()
	n := NewTour()
	defer n.Close()
	f := start(t, configOf(t, n))
	f.hasChain(t, n)
	f.attest(t, n.Rules, whole(n))
	if Must(0, f.AwaitQuorum(t.Context())); f.Root(8).Anchor().Hash() != pinOf(n, len(n.Blocks)).Hash() {
		t.Error("the first checkpoint is not of the whole chain")
	}
}

func TestNoBlockStopsTheChain(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	n, _ := NewOversized()
	defer n.Close()
	c := configOf(t, n)
	f := start(t, c)
	f.await(t, follower.Following, len(n.Blocks))
	f.stop()
	Must(0, os.RemoveAll(filepath.Join(c.Dir, "state")))
	f = start(t, c)
	f.hasChain(t, n)
	a := f.attest(t, n.Rules, whole(n))
	await(func() bool { return a.Status().Advice != "" || f.Status().Signed > 0 })
	if f.Status().Signed != uint64(len(n.Blocks)) {
		t.Errorf("the attester has %+v", a.Status())
	}
}

func TestAnAttesterSignsOnlyWhatItsOwnNodeAndRulesSay(t *testing.T) {
	t.Parallel()
	n, other := grown(t, Genesis(true), 6, 4, 0), grown(t, Genesis(true), 6, 4, 1)
	rules := func(change func(*core.Genesis)) *ethereum.Rules {
		g := Genesis(true)
		change(g)
		return Must(ethereum.NewRules(g.Config, g.ToBlock().Header()))
	}
	for _, c := range []struct {
		rules   *ethereum.Rules
		own     *node
		state   attester.State
		advice  string
		checked uint64
	}{
		{n.Rules, whole(other), attester.Refusing, "this attester's node has", 0},
		{n.Rules, &node{chain: n, final: 3}, attester.NoSource, "not final", 4},
		{n.Rules, &node{down: true}, attester.NoSource, "refused", 1},
		{rules(func(g *core.Genesis) { g.Config.OsakaTime = nil }), whole(n), attester.Refusing, "the same --genesis", 0},
		{rules(func(g *core.Genesis) { g.Config.AmsterdamTime = new(uint64(50)) }), whole(n), attester.Refusing, "block 5 follows other rules", 0},
	} {
		f := start(t, configOf(t, n))
		f.await(t, follower.Following, 7)
		a := f.attest(t, c.rules, c.own)
		await(func() bool { return a.Status().Advice != "" || f.Status().Signed > 0 })
		if s := a.Status(); s.State != c.state || !strings.Contains(s.Advice, c.advice) || s.Checked != c.checked || f.Status().Signed > 0 {
			t.Errorf("the attester has %+v, want %q", s, c.advice)
		}
	}
}

func TestItOutlastsANodeThatIsDownOrReorganises(t *testing.T) {
	t.Parallel()
	first, second, deep := grown(t, Genesis(true), 9, 6, 0), grown(t, Genesis(true), 9, 6, 1), grown(t, Genesis(true), 9, 3, 2)
	c, source := configOf(t, first), &node{down: true}
	c.Node = source
	f := start(t, c)
	f.await(t, follower.NoNode, 1)
	source.set(first, 5, false)
	f.await(t, follower.Following, 6)
	source.set(first, 5, true)
	f.await(t, follower.NoNode, 6)
	Must(f.feed.Items(t.Context(), 5))

	source.set(deep, 9, false)
	if s := f.await(t, follower.Refusing, 6); !strings.Contains(s.Advice, "reorganised below its finality") {
		t.Error(s.Advice)
	}
	source.set(second, 9, false)
	await(func() bool { return f.Status().State == follower.Following })
	f.hasChain(t, second)
}

func TestItSaysAtOnceThatFinalBlocksAreUndone(t *testing.T) {
	t.Parallel()
	first, second := grown(t, Genesis(true), 6, 4, 0), grown(t, Genesis(true), 6, 4, 1)
	c, source := configOf(t, first), whole(first)
	c.Node = source
	f := start(t, c)
	for _, step := range []struct {
		chain  *Node
		final  uint64
		state  follower.State
		advice string
	}{
		{first, 3, follower.NoNode, "has undone final blocks"},
		{second, 4, follower.Refusing, "block 4 was final as"},
		{second, 6, follower.Refusing, "block 6 was final as"},
	} {
		await(func() bool { s := f.Status(); return s.State == follower.Following && s.Stored == 7 })
		source.set(step.chain, step.final, false)
		if s := f.await(t, step.state, 7); !strings.Contains(s.Advice, step.advice) {
			t.Error(s.Advice)
		}
		source.set(first, 6, false)
	}
}

func TestBlocksBeforeAMissedForkAreKeptAndTheNewFileCarriesOn(t *testing.T) {
	t.Parallel()
	forked := Genesis(true)
	forked.Config.AmsterdamTime = new(uint64(50))
	n, stale := grown(t, forked, 8, 5, 0), grown(t, Genesis(true), 0, 0, 0)
	c := configOf(t, stale)
	c.Node = whole(n)
	f := start(t, c)
	if s := f.await(t, follower.Refusing, 5); !strings.Contains(s.Advice, "may lack a fork") {
		t.Error(s.Advice)
	}
	f.stop()
	c.Genesis, c.Rules = n.Genesis, n.Rules
	f = start(t, c)
	f.hasChain(t, n)
	f.stop()

	c.Genesis, c.Rules = stale.Genesis, stale.Rules
	if _, err := follower.Open(c); err == nil || !strings.Contains(err.Error(), "other rules") {
		t.Errorf("the old file gives %v", err)
	}
}

func TestAnyMixOfOldAndNewFoldersCostsOnlyTime(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	n, copies := grown(t, Genesis(true), 1250, 0, 0), map[string]string{"none": t.TempDir()}
	c := configOf(t, n)
	for _, stop := range []struct {
		name  string
		final int
	}{{"old", 20}, {"new", 1200}} {
		c.Node = &node{chain: n, final: uint64(stop.final)}
		f := start(t, c)
		f.await(t, follower.Following, stop.final+1)
		f.stop()
		copies[stop.name] = t.TempDir()
		Must(0, os.CopyFS(copies[stop.name], os.DirFS(c.Dir)))
	}
	for _, mix := range [][2]string{{"old", "new"}, {"new", "old"}, {"new", "none"}, {"none", "new"}} {
		c := configOf(t, n)
		c.Pin = pinOf(n, 1100)
		for i, part := range []string{"bundles", "state"} {
			if mix[i] != "none" {
				Must(0, os.CopyFS(filepath.Join(c.Dir, part), os.DirFS(filepath.Join(copies[mix[i]], part))))
			}
		}
		f := start(t, c)
		f.hasChain(t, n)
		f.stop()
	}
}

func TestAChainThatIsNotThePinsIsNeverOffered(t *testing.T) {
	t.Parallel()
	c := configOf(t, grown(t, Genesis(true), 6, 4, 0))
	c.Pin = pinOf(grown(t, Genesis(true), 6, 4, 1), 5)
	f := start(t, c)
	if err := <-f.ended; err == nil || !strings.Contains(err.Error(), "pins another chain") || f.Size() > 0 {
		t.Errorf("%d blocks are offered, and the error is %v", f.Size(), err)
	}
}

func TestExportedFilesAreImported(t *testing.T) {
	t.Parallel()
	n := NewTour()
	defer n.Close()
	export := func(name string, first, last uint64, cut int) string {
		var text []byte
		for number := first; number <= last; number++ {
			b := n.Chain.GetBlockByNumber(number)
			var exported any = b
			if number >= Amsterdam {
				exported = []any{b.Header(), b.Transactions(), b.Uncles(), b.Withdrawals(), b.AccessList()}
			}
			text = append(text, Must(rlp.EncodeToBytes(exported))...)
		}
		file := Must(os.Create(filepath.Join(t.TempDir(), name)))
		defer file.Close()
		if strings.HasSuffix(name, ".gz") {
			packed := gzip.NewWriter(file)
			defer packed.Close()
			Must(packed.Write(text))
		} else {
			Must(file.Write(text[:len(text)-cut]))
		}
		return file.Name()
	}
	c := configOf(t, n)
	c.Node, c.Imports = nil, []string{export("a.rlp", 0, 5, 0), export("b.gz", 3, 11, 0)}
	start(t, c).hasChain(t, n)

	for want, path := range map[string]string{
		"block 2 came where block 1 was due": export("gap", 2, 5, 0),
		"after 5 blocks, it is cut short":    export("cut", 0, 5, 9),
		"after 0 blocks":                     "follower_test.go",
		"no such file":                       "missing",
	} {
		c.Dir, c.Imports = t.TempDir(), []string{path}
		if err := <-start(t, c).ended; err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("the error is %v, want %q", err, want)
		}
	}
}
