package attester

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/node/archive"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

// A network is a node with a folder, and its four attesters.
type network struct {
	*archive.Archive
	t         *testing.T
	dir       string
	root      *history.Root
	given     atomic.Pointer[history.Root] // the attesters' root file, or nil
	overlay   *overlay                     // if nil, the peers remember nothing
	keys      []ed25519.PublicKey
	disks     []*disktest.Mem
	attesters [4]*Attester
	stops     [4]func()
}

var everyone = []int{0, 1, 2, 3}

// newNetwork returns one whose first blocks all four have signed.
func newNetwork(t *testing.T) *network {
	n := &network{t: t}
	n.disks, n.keys = folders(4)
	n.restore(t.TempDir())
	n.up(everyone...)
	n.publish()
	n.up(everyone...)
	return n
}

// publish gives everyone a root file that pins the node's checkpoint.
func (n *network) publish() {
	n.root = n.Root(4, history.ByAddress, []string{peerAddr(0).String(), peerAddr(1).String()})
	n.given.Store(n.root)
}

func (n *network) givenRoot() (*history.Root, error) {
	if root := n.given.Load(); root != nil {
		return root, nil
	}
	return nil, fs.ErrNotExist
}

func (n *network) copyOf(dir string) string {
	to := n.t.TempDir()
	check(os.CopyFS(to, os.DirFS(dir)))
	return to
}

func (n *network) backup() string { return n.copyOf(n.dir) }

// restore stops the attesters, and starts the node on a copy of a backup.
func (n *network) restore(backup string) {
	n.down(everyone...)
	c := small(2, n.keys)
	c.Dir, c.BlockScale = n.copyOf(backup), 0.01
	if n.root != nil {
		c.Pin = new(n.root.Anchor())
	}
	n.Archive, n.dir = node(n.t, c), c.Dir
}

func (n *network) up(attesters ...int) {
	n.down(attesters...)
	for _, i := range attesters {
		c := config(n.disks[i], n.Archive)
		if c.Root = n.givenRoot; n.overlay != nil {
			c.Peers = n.overlay.poller()
		}
		n.attesters[i], n.stops[i] = run(n.t, c)
	}
	settle()
	settle()
}

func (n *network) down(attesters ...int) {
	for _, i := range attesters {
		if n.stops[i] != nil {
			n.stops[i]()
		}
	}
}

func (n *network) grow(blocks int) {
	check(n.Mine(blocks))
	if settle(); n.overlay != nil {
		n.overlay.bridge(n.Archive)
	}
}

func (n *network) send() error {
	return n.Send(&larchain.Transaction{From: n.Funded()[0], To: new(larchain.Address), Gas: 21_000})
}

func (n *network) checked(attester int) uint64 { return must(load(n.disks[attester])).History.Size() }

// empty gives an attester a new folder with its key.
func (n *network) empty(attester int) {
	n.down(attester)
	key := must(load(n.disks[attester])).key
	n.disks[attester] = disktest.NewMem()
	must(Init(n.disks[attester], key))
}

// mislead has attesters sign so many blocks of the chain without users' transactions.
func (n *network) mislead(blocks uint64, attesters ...int) {
	n.down(attesters...)
	c := small(blocks, n.keys)
	c.BlockScale = 0.01
	fork := node(n.t, c)
	for _, i := range attesters {
		_, stop := start(n.t, n.disks[i], fork)
		settle()
		stop()
	}
}

func (n *network) wantSigning(attesters ...int) {
	n.t.Helper()
	n.grow(1)
	for _, i := range attesters {
		if s := n.attesters[i].Status(); s.State != Signing || s.Checked != n.Final()+1 {
			n.t.Fatalf("with %d final blocks, attester %d is %+v", n.Final()+1, i, s)
		}
	}
	if size := signed(n.t, n.root, n.Archive); size != n.Final()+1 {
		n.t.Fatalf("%d blocks are signed, of %d", size, n.Final()+1)
	}
}

func forSeeds(t *testing.T, seeds uint64, test func(*testing.T, *rand.Rand)) {
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { test(t, rand.New(rand.NewPCG(seed, 0))) })
		})
	}
}

// Any attesters see a user's transaction become final. Any of them then meet a backup that lacks it, or one that has it.
func TestTryingAnyBackupHarmsNoAttester(t *testing.T) {
	forSeeds(t, 40, func(t *testing.T, rng *rand.Rand) {
		n := newNetwork(t)
		backups := []string{n.backup()}
		check(n.send())
		settle()
		backups = append(backups, n.backup())
		absent := rng.Perm(4)[:rng.IntN(4)]
		n.down(absent...)
		n.grow(archive.Depth + rng.IntN(20))
		right, newest := n.backup(), n.Root(4, history.BySubnet, nil)
		for range 2 {
			n.restore(backups[rng.IntN(3)/2])
			n.up(rng.Perm(4)[:1+rng.IntN(4)]...)
			_ = n.Reorg(1 + rng.IntN(archive.Depth-1)) // the node may refuse
			n.grow(archive.Depth + rng.IntN(40))
			if _, err := n.Checkpoint(t.Context()); err == nil {
				signed(t, newest, n.Archive)
				right, newest = n.backup(), n.Root(4, history.BySubnet, nil)
			}
		}
		n.restore(right)
		n.up(everyone...)
		n.grow(40)
		n.wantSigning(everyone...)
		signed(t, newest, n.Archive)
	})
}

func TestARestoredNodeChangesNoBlockThatOneAttesterHasChecked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		backup := n.backup()
		n.down(0, 1, 2)
		n.grow(200)
		n.restore(backup)
		n.up(everyone...)
		if n.send() == nil || n.Reorg(1) == nil {
			t.Fatal("the node took a change below the fourth attester's last block")
		}
		n.grow(200)
		check(n.send())
		n.grow(archive.Depth)
		n.wantSigning(everyone...)
	})
}

func TestARestoredNodeGrowsBackToWhatWasSigned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		backup := n.backup()
		n.grow(20)
		n.restore(backup)
		if n.up(0, 1, 2); n.Final() != 22 || signed(t, n.root, n.Archive) != 23 {
			t.Errorf("the newest final block is %d", n.Final())
		}
	})
}

func TestAClaimToBeAheadHoldsUsersBackOnlyWithAKeyAndForAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		n.restore(n.backup())
		n.up(0, 1, 2)
		must(n.Cast(t.Context(), history.Vote{Attester: n.keys[3], Size: 1000, Signature: make([]byte, 64), Seal: make([]byte, 64)}))
		check(n.Reorg(1))
		n.mislead(200, 3)
		if n.up(3); n.send() == nil {
			t.Error("the node took a transaction at once")
		}
		n.wantSigning(0, 1, 2)
		time.Sleep(10 * time.Minute)
		check(n.send())
	})
}

func TestOldSignaturesDoNotPassAnOldBackup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		backup := n.backup()
		var published []history.Vote
		for _, d := range n.disks {
			f := must(load(d))
			v := f.History.Sign(larchain.DefaultChainID, f.key)
			published = append(published, history.Vote{Attester: v.Attester, Size: v.Size, Signature: v.Signature})
		}
		check(n.send())
		n.grow(archive.Depth)
		n.restore(backup)
		n.up(everyone...)
		for _, v := range published {
			v.Prompt = true
			if proposed, _ := n.Cast(t.Context(), v); proposed > v.Size {
				t.Errorf("an old signature has %d blocks proposed", proposed)
			}
		}
		if _, err := n.HeaderHashes(t.Context(), 0, 1); !errors.Is(err, history.ErrBehind) || n.send() == nil {
			t.Errorf("the node takes a transaction, or gives hashes (%v)", err)
		}
	})
}

func TestAnAttesterLeavesItsHistoryOnlyForALongerOneOfItsRootFilesQuorum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, other := newNetwork(t), newNetwork(t)
		n.mislead(200, 3)
		check(n.send())
		n.grow(150)
		stays := func(why string) {
			if n.up(3); n.attesters[3].Status().State != Refusing || n.checked(3) != 201 {
				t.Fatalf("%s, the attester is %+v", why, n.attesters[3].Status())
			}
			n.down(3)
		}
		n.down(0)
		n.grow(100)
		stays("with a shorter checkpoint")
		n.up(0)
		for _, root := range []*history.Root{nil, other.root} {
			n.given.Store(root)
			stays("without its root file")
		}
		n.given.Store(n.root)
		n.up(3)
		n.down(0)
		n.wantSigning(1, 2, 3)
	})
}

func TestAttestersThatAreSplitInHalvesComeTogetherOnlyOnTheSignedChain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		old := n.backup()
		check(n.send())
		settle()
		n.mislead(160, 2, 3)
		n.grow(150)
		right := n.backup()
		n.empty(2)
		n.restore(old)
		n.up(everyone...)
		if n.grow(200); n.checked(2) != 3 {
			t.Fatal("the emptied attester followed a chain that two others refuse")
		}
		n.restore(right)
		n.up(everyone...)
		n.grow(20)
		n.wantSigning(everyone...)
	})
}

func TestAttestersThatLostTheirHistoriesDoNotPassAnOldBackup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetworkWithPeers(t)
		old := n.backup()
		n.down(3)
		check(n.send())
		n.grow(150)
		right := n.backup()
		n.empty(0)
		n.empty(1)
		n.restore(old)
		n.up(0, 1, 3)
		n.grow(160)
		n.wantOneHistory()
		n.restore(right)
		n.up(everyone...)
		n.wantSigning(everyone...)
	})
}
