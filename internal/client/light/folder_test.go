package light_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"sync"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/client/light"
	"github.com/larchain/tracewell/internal/client/light/lighttest"
	"github.com/larchain/tracewell/internal/lab/longtest"
	"github.com/larchain/tracewell/internal/node/archive"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

func onLoopback(t *testing.T) *lighttest.Network {
	t.Helper()
	conns, err := lighttest.Loopback(4)
	must(t, err)
	n, err := lighttest.Start(lighttest.SmallChain, conns)
	must(t, err)
	t.Cleanup(func() { n.Close() })
	return n
}

func open(t *testing.T, n *lighttest.Network, dir string) *light.Client {
	t.Helper()
	c, err := light.Unhurried(light.Open(n.Root, dir))
	must(t, err)
	return c
}

// useOnce traces a block with a new client on a state folder.
func useOnce(t *testing.T, n *lighttest.Network, dir string) error {
	t.Helper()
	c := open(t, n, dir)
	if target := query.ByBlock(4); !bytes.Equal(traceOf(t, c, target, "callTracer"), traceOf(t, n.Archive, target, "callTracer")) {
		t.Error("the trace differs from the archive's")
	}
	return c.Close()
}

// catch has a client find one peer lying, while the others seem not to be there.
func catch(t *testing.T, n *lighttest.Network, c *light.Client, liar int) {
	t.Helper()
	for i, p := range n.Peers {
		p.Lies.Store(i == liar)
		p.Silent.Store(i != liar)
		defer p.Silent.Store(false)
	}
	for range 20 {
		if _, err := query.FindWithin(t.Context(), 500*time.Millisecond, c, query.ByBlock(4)); !errors.Is(err, query.Unavailable) && !errors.Is(err, query.InvalidProof) {
			t.Fatalf("with a liar among the silent: %v", err)
		} else if c.Fetcher().Banned(n.Peers[liar].Contact) {
			return
		}
	}
	t.Fatal("the liar was not caught")
}

func TestBansOfClientsThatShareAFolderAllLast(t *testing.T) {
	n, dir := onLoopback(t), t.TempDir()
	// Neither is closed before the third starts, as if both had been killed.
	first, second := open(t, n, dir), open(t, n, dir)
	defer first.Close()
	defer second.Close()
	catch(t, n, first, 0)
	catch(t, n, second, 1)

	third := open(t, n, dir)
	defer third.Close()
	for _, liar := range n.Peers[:2] {
		if !third.Fetcher().Banned(liar.Contact) {
			t.Errorf("%v is not banned after a restart", liar.Contact)
		}
	}
	if third.Fetcher().Banned(n.Peers[2].Contact) {
		t.Error("an honest peer is banned")
	}
}

func TestBansOutlastANewerRootFile(t *testing.T) {
	n, dir := onLoopback(t), t.TempDir()
	old := open(t, n, dir)
	catch(t, n, old, 0)
	must(t, errors.Join(old.Close(), n.Archive.Mine(5), n.Publish()))

	n.Root = n.Archive.Root(n.Root.ShardBits, n.Root.Hosts, n.Root.Bootstrap[1:])
	newer := open(t, n, dir)
	defer newer.Close()
	if !newer.Fetcher().Banned(n.Peers[0].Contact) {
		t.Error("a newer root file has lifted the ban")
	}

	n.Root.ChainID++
	other := open(t, n, dir)
	defer other.Close()
	if other.Fetcher().Banned(n.Peers[0].Contact) {
		t.Error("the ban holds on another chain")
	}
}

func TestBansForAFalseHistoryProofHoldUnderEveryRootFileWithThatPin(t *testing.T) {
	n, dir := onLoopback(t), t.TempDir()
	killed, liar := open(t, n, dir), n.Peers[0].Contact
	defer killed.Close()
	killed.Fetcher().Ban(t.Context(), liar, transport.PublicKey{1}, history.ErrInvalid)
	_, err := killed.Newest(t.Context())
	must(t, err)

	fewer := *n.Root
	fewer.Bootstrap = fewer.Bootstrap[1:]
	c, err := light.Unhurried(light.Open(&fewer, dir))
	must(t, err)
	defer c.Close()
	if !c.Fetcher().Banned(liar) {
		t.Error("another bootstrap list has lifted the ban")
	}
}

func TestAKilledClientRejoinsWithoutTheBootstrapPeers(t *testing.T) {
	longtest.Skip(t)
	n, dir := onLoopback(t), t.TempDir()
	n.Root.Bootstrap = n.Root.Bootstrap[:1]
	killed := open(t, n, dir)
	defer killed.Close()
	traceOf(t, killed, query.ByBlock(4), "callTracer")
	// It may learn of the others only just after its trace.
	for deadline := time.Now().Add(timeout); ; time.Sleep(100 * time.Millisecond) {
		saved := open(t, n, t.TempDir())
		defer saved.Close()
		if paths, _ := filepath.Glob(filepath.Join(dir, "*", "routes")); len(paths) == 1 {
			data, _ := os.ReadFile(paths[0])
			if saved.Fetcher().LoadRoutes(data) == nil && saved.Fetcher().Table().Len() > 1 {
				break
			}
		}
		if time.Now().After(deadline) {
			t.Fatal("no addresses were saved")
		}
	}
	n.Peers[0].Stop()
	must(t, useOnce(t, n, dir))
}

func TestSavedPeersOutlastAChangeOfTheRootFile(t *testing.T) {
	n, dir := onLoopback(t), t.TempDir()
	n.Root.Bootstrap = n.Root.Bootstrap[:2]
	c := open(t, n, dir)
	c.Join(t.Context())
	must(t, c.Close())
	n.Root.Bootstrap = n.Root.Bootstrap[:1]
	n.Peers[0].Stop()
	must(t, useOnce(t, n, dir))
}

func TestPeersThatWereSavedForOneRootFileAreRead(t *testing.T) {
	n, dir := onLoopback(t), t.TempDir()
	n.Root.Bootstrap = n.Root.Bootstrap[:1]
	c := open(t, n, dir)
	c.Join(t.Context())
	must(t, c.Close())
	only := func(name string) string {
		paths, _ := filepath.Glob(filepath.Join(dir, "*", name))
		return paths[0]
	}
	for _, name := range []string{"routes", "key"} {
		must(t, os.Rename(only(name), filepath.Join(filepath.Dir(only("checkpoint")), name)))
	}
	other := *n.Root
	other.Bootstrap = []string{n.Peers[1].Addr.String()}
	idle, err := light.Open(&other, dir)
	must(t, err)
	must(t, idle.Close())
	n.Peers[0].Stop()
	must(t, useOnce(t, n, dir))
}

func TestPeersThatTheFourthReleaseSavedForARootFileWithNotariesAreRead(t *testing.T) {
	n, dir := onLoopback(t), t.TempDir()
	n.Root.Bootstrap = n.Root.Bootstrap[:1]
	c := open(t, n, dir)
	c.Join(t.Context())
	must(t, c.Close())
	notaries := fmt.Sprintf("\"notaries\": [\n    \"0x%064x@seed.example:7000\"\n  ],\n  \"attesters\"", 1)
	text := bytes.Replace(n.Root.Marshal(), []byte(`"attesters"`), []byte(notaries), 1)
	sum := sha256.Sum256(text)
	released := filepath.Join(dir, fmt.Sprintf("%x", sum[:8]))
	routes, _ := filepath.Glob(filepath.Join(dir, "*", "routes"))
	must(t, os.Mkdir(released, 0o700))
	must(t, os.Rename(routes[0], filepath.Join(released, "routes")))
	root, err := history.ParseRoot(bytes.Replace(text, []byte("1@seed.example:7000"), []byte("1 @seed.example:7000 "), 1))
	must(t, err)
	*n.Root = *root
	n.Peers[0].Stop()
	must(t, useOnce(t, n, dir))
}

func TestRootFileOfAnotherHistoryBansNobodyForTheRightOne(t *testing.T) {
	t.Run("pins that contradict each other", func(t *testing.T) { misleadOnce(t, lighttest.SmallChain.Blocks) })
	t.Run("pins that share no peak", func(t *testing.T) { misleadOnce(t, lighttest.SmallChain.Blocks/2) })
}

// misleadOnce uses a state folder with the root file of a fork of so many blocks, and then with the right one.
func misleadOnce(t *testing.T, blocks uint64) {
	n, dir := onLoopback(t), t.TempDir()
	config := lighttest.SmallChain
	config.BlockScale /= 2
	config.Blocks = blocks
	fork, err := archive.Open(t.Context(), config)
	must(t, err)
	defer fork.Close()
	misled, err := light.Unhurried(light.Open(fork.Root(n.Root.ShardBits, n.Root.Hosts, n.Root.Bootstrap), dir))
	must(t, err)
	if _, err := query.FindWithin(t.Context(), timeout, misled, query.ByBlock(4)); !errors.Is(err, query.ConflictingCheckpoints) {
		t.Errorf("the fork's root file gives %v", err)
	}
	misled.Fetcher().Ban(t.Context(), n.Peers[0].Contact, transport.PublicKey{1}, history.ErrInvalid) // as if it had missed its fork check
	must(t, misled.Close())

	c := open(t, n, dir)
	defer c.Close()
	if c.Fetcher().Banned(n.Peers[0].Contact) {
		t.Error("an honest peer is banned")
	}
}

func TestDamagedStateCostsNothing(t *testing.T) {
	n := onLoopback(t)
	for name, damage := range map[string]func(path string, data []byte) error{
		"emptied": func(path string, _ []byte) error { return os.WriteFile(path, nil, 0o600) },
		"cut":     func(path string, data []byte) error { return os.WriteFile(path, data[:len(data)/2], 0o600) },
		"changed": func(path string, data []byte) error {
			data[len(data)/2] ^= 1
			return os.WriteFile(path, data, 0o600)
		},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			must(t, useOnce(t, n, dir))
			paths, err := filepath.Glob(filepath.Join(dir, "*", "*"))
			if err != nil || len(paths) == 0 {
				t.Fatalf("no state was saved: %v", err)
			}
			for _, path := range paths {
				data, err := os.ReadFile(path)
				must(t, err)
				must(t, damage(path, data))
			}
			must(t, useOnce(t, n, dir))
		})
	}
}

func TestUnwritableStateOnlyFailsClose(t *testing.T) {
	file := filepath.Join(t.TempDir(), "file")
	must(t, os.WriteFile(file, nil, 0o600))
	if err := useOnce(t, onLoopback(t), file); err == nil {
		t.Error("Close hid that nothing was saved")
	}
}

func TestClientsShareAFolderAtOnce(t *testing.T) {
	n, dir := onLoopback(t), t.TempDir()
	var users sync.WaitGroup
	for range 8 {
		c := open(t, n, dir)
		users.Go(func() {
			_, err := query.FindWithin(t.Context(), timeout, c, query.ByBlock(4))
			if err = errors.Join(err, c.Close()); err != nil {
				t.Error(err)
			}
		})
	}
	users.Wait()
	if left, _ := filepath.Glob(filepath.Join(dir, "*", "temp-*")); len(left) > 0 {
		t.Errorf("left behind: %v", left)
	}
}

func TestCheckpointLastsAcrossRestarts(t *testing.T) {
	n, dir := onLoopback(t), t.TempDir()
	stale := open(t, n, dir)
	must(t, n.Archive.Mine(5))
	must(t, n.Publish())
	c := open(t, n, dir)
	traceOf(t, c, query.ByBlock(n.Archive.Final()), "callTracer")
	must(t, c.Close())
	must(t, stale.Close()) // which must not put the older checkpoint back

	c = open(t, n, dir)
	defer c.Close()
	if got, want := c.Fetcher().Anchor().Size(), n.Archive.Final()+1; got != want {
		t.Errorf("the checkpoint covers %d blocks, want %d", got, want)
	}
}

func TestBansForAFalseHistoryProofOutlastANewerPin(t *testing.T) {
	n, dir := onLoopback(t), t.TempDir()
	old, liar := open(t, n, dir), n.Peers[0].Contact
	old.Fetcher().Ban(t.Context(), liar, transport.PublicKey{1}, history.ErrInvalid)
	must(t, errors.Join(old.Close(), n.Archive.Mine(5), n.Publish()))

	n.Root = n.Archive.Root(n.Root.ShardBits, n.Root.Hosts, n.Root.Bootstrap)
	newer := open(t, n, dir)
	if must(t, newer.Close()); !newer.Fetcher().Banned(liar) {
		t.Error("a newer pin has lifted the ban")
	}
	for _, p := range n.Peers {
		p.Stop()
	}
	offline := open(t, n, dir)
	if must(t, offline.Close()); !offline.Fetcher().Banned(liar) {
		t.Error("the ban needs the network at each start")
	}
}

// pinAlone returns a root file without its attesters.
func pinAlone(t *testing.T, root *history.Root) *history.Root {
	t.Helper()
	root, err := history.ParseRoot(regexp.MustCompile(`"attesters": \[[^\]]*\]`).ReplaceAll(root.Marshal(), []byte(`"attesters": []`)))
	must(t, err)
	return root
}

// A proof of a checkpoint that is two epochs on leaves out the last blocks of both pins.
func TestBansPassOnlyToAPinOfTheSameHistoryHoweverFarTheChainHasGone(t *testing.T) {
	longtest.Skip(t)
	n := onLoopback(t)
	older, liar := n.Root, n.Peers[0].Contact
	config := lighttest.SmallChain
	config.BlockScale, config.Blocks = config.BlockScale/2, config.Blocks/2
	fork, err := archive.Open(t.Context(), config)
	must(t, err)
	defer fork.Close()
	wrong := fork.Root(n.Root.ShardBits, n.Root.Hosts, n.Root.Bootstrap)
	must(t, n.Archive.Mine(5))
	right := n.Archive.Root(n.Root.ShardBits, n.Root.Hosts, n.Root.Bootstrap)
	must(t, errors.Join(n.Archive.Mine(2*history.EpochSize), n.Publish()))
	for _, from := range []*history.Root{older, wrong} {
		for _, advances := range []bool{false, true} {
			dir := t.TempDir()
			first, err := light.Unhurried(light.Open(from, dir))
			if must(t, err); advances {
				_, err = first.Newest(t.Context())
			}
			first.Fetcher().Ban(t.Context(), liar, transport.PublicKey{1}, history.ErrInvalid)
			must(t, errors.Join(err, first.Close()))
			second, err := light.Unhurried(light.Open(right, dir))
			must(t, err)
			if must(t, second.Close()); second.Fetcher().Banned(liar) != (from == older) {
				t.Errorf("from the right history %t, after advancing %t: the ban passes %t", from == older, advances, from != older)
			}
		}
	}
}

func TestWithNoAttestersBansPassToEveryPinOfTheHistoryAndNoOther(t *testing.T) {
	n := onLoopback(t)
	older, liar := n.Root, n.Peers[0].Contact
	must(t, errors.Join(n.Archive.Mine(5), n.Publish()))
	newer := n.Archive.Root(n.Root.ShardBits, n.Root.Hosts, n.Root.Bootstrap)
	config := lighttest.SmallChain
	config.BlockScale /= 2
	fork, err := archive.Open(t.Context(), config)
	must(t, err)
	defer fork.Close()
	for name, c := range map[string]struct {
		from, to *history.Root
		passes   bool
	}{
		"to a newer pin":  {older, newer, true},
		"to an older pin": {newer, older, true},
		"from a fork":     {fork.Root(n.Root.ShardBits, n.Root.Hosts, n.Root.Bootstrap), newer, false},
	} {
		dir := t.TempDir()
		first, err := light.Unhurried(light.Open(pinAlone(t, c.from), dir))
		must(t, err)
		first.Fetcher().Ban(t.Context(), liar, transport.PublicKey{1}, history.ErrInvalid)
		must(t, first.Close())
		second, err := light.Unhurried(light.Open(pinAlone(t, c.to), dir))
		must(t, err)
		if must(t, second.Close()); second.Fetcher().Banned(liar) != c.passes {
			t.Errorf("a ban passes %s: %t", name, !c.passes)
		}
	}
}

func TestBansPassBetweenARootFileAndItsPinAlone(t *testing.T) {
	n := onLoopback(t)
	full, alone, liar := n.Root, pinAlone(t, n.Root), n.Peers[0].Contact
	config := lighttest.SmallChain
	config.Keys = nil
	other, err := archive.Open(t.Context(), config)
	must(t, err)
	defer other.Close()
	mistaken := other.Root(full.ShardBits, full.Hosts, full.Bootstrap)
	if mistaken.Anchor().Hash() != full.Anchor().Hash() || mistaken.Network() == full.Network() {
		t.Fatal("the two root files should differ in their attesters alone")
	}
	for name, c := range map[string]struct {
		from, to *history.Root
		lie      error
		passes   bool
	}{
		"for data, to the pin alone":                         {full, alone, item.ErrInvalid, true},
		"for data, from the pin alone":                       {alone, full, item.ErrInvalid, true},
		"for a proof, to the pin alone":                      {full, alone, history.ErrInvalid, true},
		"for a proof, from the pin alone":                    {alone, full, history.ErrInvalid, true},
		"for a proof, from wrong attesters to the pin alone": {mistaken, alone, history.ErrInvalid, false},
		"for data, to other attesters":                       {mistaken, full, item.ErrInvalid, false},
	} {
		dir := t.TempDir()
		first, err := light.Unhurried(light.Open(c.from, dir))
		must(t, err)
		first.Fetcher().Ban(t.Context(), liar, transport.PublicKey{1}, c.lie)
		must(t, first.Close())
		second, err := light.Unhurried(light.Open(c.to, dir))
		must(t, err)
		if must(t, second.Close()); second.Fetcher().Banned(liar) != c.passes {
			t.Errorf("a ban passes %s: %t", name, !c.passes)
		}
	}
}
