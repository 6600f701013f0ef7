package attester

import (
	"errors"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/lab/longtest"
	"github.com/larchain/tracewell/internal/node/archive"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

func (n *network) snapshots() (disks []*disktest.Mem) {
	for _, d := range n.disks {
		disks = append(disks, d.Clone())
	}
	return disks
}

// Three of four attesters sign a history. The node then forks, and some of those three go back to a snapshot. No peer remembers.
func TestASecondHistoryTakesTwoRolledBackAttesters(t *testing.T) {
	for rolledBack := range 4 {
		synctest.Test(t, func(t *testing.T) {
			disks, keys := folders(4)
			var snapshots []*disktest.Mem
			for _, d := range disks {
				snapshots = append(snapshots, d.Clone())
			}
			first, fork := node(t, small(3, keys)), node(t, small(1, keys))
			check(errors.Join(fork.Reorg(archive.Depth-1), fork.Mine(2)))
			for _, d := range disks[:3] {
				_, stop := start(t, d, first)
				settle()
				stop()
			}
			must(first.Checkpoint(t.Context()))
			copy(disks, snapshots[:rolledBack])
			for _, d := range disks {
				start(t, d, fork)
			}
			time.Sleep(2 * time.Minute)
			size := uint64(0)
			if _, err := fork.Checkpoint(t.Context()); err == nil {
				size = signed(t, fork.Root(4, history.BySubnet, nil), fork)
			}
			if forked := size > 2; forked != (rolledBack >= 2) {
				t.Errorf("with %d rolled back, the fork's checkpoint has %d blocks", rolledBack, size)
			}
		})
	}
}

// The node and two or three attesters go back to snapshots from before a user's transaction. One attester remembers its checkpoint.
func TestOneAttesterThatRemembersKeepsAllOthersFromASecondHistory(t *testing.T) {
	forSeeds(t, 12, func(t *testing.T, rng *rand.Rand) {
		n, order := newNetwork(t), rng.Perm(4)
		old, snapshots := n.backup(), slices.Clone(n.disks)
		for _, i := range order[:3] {
			snapshots[i] = n.disks[i].Clone()
		}
		n.down(order[:rng.IntN(2)]...)
		check(n.send())
		n.grow(archive.Depth)
		n.grow(1)
		right := n.backup()
		n.restore(old)
		n.disks = snapshots
		n.up(rng.Perm(4)...)
		n.grow(archive.Depth + 10)
		for _, i := range order[:3] {
			if n.checked(i) != 3 {
				t.Fatalf("attester %d has signed %d blocks of a second history", i, n.checked(i))
			}
		}
		n.restore(right)
		n.up(everyone...)
		n.wantSigning(everyone...)
	})
}

func TestTwoRolledBackAttestersSignNoSecondHistoryWhileTheThirdSignerIsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetworkWithPeers(t)
		old, first, second := n.backup(), n.disks[0].Clone(), n.disks[1].Clone()
		n.down(3)
		check(n.send())
		n.grow(archive.Depth)
		n.restore(old)
		n.disks[0], n.disks[1] = first, second
		n.up(0, 1, 3)
		n.grow(archive.Depth + 1)
		n.wantOneHistory()
	})
}

// The node hears the attesters as they were, and is confirmed, before they can reach a peer.
func TestAttestersThatLearnOfTheFirstHistoryLateKeepRefusing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetworkWithPeers(t)
		old, snapshots := n.backup(), n.snapshots()
		check(n.send())
		n.grow(archive.Depth)
		n.restore(old)
		n.disks = snapshots
		n.overlay.sim.Partition(func(a netip.AddrPort) bool { return a.Port() == peerPort })
		n.up(everyone...)
		n.grow(1)
		n.overlay.sim.Partition(func(netip.AddrPort) bool { return false })
		n.grow(archive.Depth + 1)
		for range 20 {
			if time.Sleep(retryAfter / 2); n.attesters[0].Status().State != Refusing {
				t.Fatalf("the attester is %+v", n.attesters[0].Status())
			}
		}
		n.wantOneHistory()
	})
}

// The node's folder is lost too, and its new chain ends just where the attester that lagged had stopped.
func TestTwoEmptiedAttestersSignNoSecondHistoryWithOneThatLagged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetworkWithPeers(t)
		n.down(3)
		check(n.send())
		n.grow(archive.Depth)
		n.empty(0)
		n.empty(1)
		root := n.root
		n.root = nil
		n.restore(t.TempDir())
		n.up(0, 1, 3)
		n.root = root
		n.restore(n.backup())
		n.up(0, 1, 3)
		n.grow(archive.Depth + 1)
		n.wantOneHistory()
	})
}

// The node goes back to a backup, and two to four attesters each go back to a snapshot or to the key alone.
func TestNoRestoreGetsASecondHistorySignedWhileThePeersRemember(t *testing.T) {
	longtest.Skip(t)
	forSeeds(t, 20, func(t *testing.T, rng *rand.Rand) {
		n := newNetworkWithPeers(t)
		old, snapshots := n.backup(), n.snapshots()
		n.down(rng.Perm(4)[:rng.IntN(2)]...)
		check(n.send())
		n.grow(archive.Depth)
		right := n.backup()
		n.restore(old)
		for _, i := range rng.Perm(4)[:2+rng.IntN(3)] {
			if n.disks[i] = snapshots[i]; rng.IntN(3) == 0 {
				n.empty(i)
			}
		}
		n.up(rng.Perm(4)[:3+rng.IntN(2)]...)
		n.grow(archive.Depth + rng.IntN(20))
		n.wantOneHistory()
		n.restore(right)
		n.up(everyone...)
		n.grow(40)
		n.wantSigning(everyone...)
	})
}

// All four attesters and the node go back. If every peer has too, that is a power cut to all of them, after which they must sign.
func TestASecondHistoryTakesEveryPeerToForgetToo(t *testing.T) {
	for remembering := range 2 {
		synctest.Test(t, func(t *testing.T) {
			n := newNetworkWithPeers(t)
			old, snapshots := n.backup(), n.snapshots()
			check(n.send())
			n.grow(archive.Depth)
			n.restore(old)
			n.disks = snapshots
			n.overlay.hiding.Store(int32(overlayPeers - remembering))
			n.up(everyone...)
			n.grow(archive.Depth + 1)
			if remembering > 0 {
				n.wantOneHistory()
			} else if n.wantSigning(everyone...); !errors.Is(n.overlay.log.Pull(t.Context(), n.Archive), history.ErrConflict) {
				t.Error("a log of the first history takes the second")
			}
		})
	}
}

func TestAttestersThatCannotAskSignNothingNewUntilTheyCan(t *testing.T) {
	for advice, cut := range map[string]func(n *network, off bool){
		"4 hosts have answered": func(n *network, off bool) {
			n.overlay.sim.Partition(func(a netip.AddrPort) bool { return off && a.Port() == peerPort && a.Compare(peerAddr(4)) >= 0 })
		},
		"3 hosts have answered": func(n *network, off bool) {
			if n.overlay.forging.Store(2); off {
				n.overlay.forging.Store(7)
			}
		},
		"needs the network's root file": func(n *network, off bool) {
			if n.given.Store(n.root); off {
				n.given.Store(nil)
			}
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			n := newNetworkWithPeers(t)
			cut(n, true)
			n.grow(5)
			settle()
			for i, a := range n.attesters {
				if s := a.Status(); s.State != NoPeers || !strings.Contains(s.Advice, advice) || n.checked(i) != 3 {
					t.Errorf("with %d blocks saved, attester %d is %+v; want %q", n.checked(i), i, s, advice)
				}
			}
			cut(n, false)
			settle()
			n.wantSigning(everyone...)
		})
	}
}

func TestAttestersOutlastTheRootFilesPeers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetworkWithPeers(t)
		n.wantSigning(everyone...)
		n.overlay.sim.Partition(func(a netip.AddrPort) bool { return a == peerAddr(0) || a == peerAddr(1) })
		for range 3 {
			n.wantSigning(everyone...)
		}
		// It forgets the others at a restart, and then needs a root file that names one.
		n.up(0)
		n.down(1)
		if n.grow(1); !strings.Contains(n.attesters[0].Status().Advice, "the root file names") {
			t.Errorf("the attester is %+v", n.attesters[0].Status())
		}
		renewed := *n.root
		renewed.Bootstrap = []string{peerAddr(2).String()}
		n.given.Store(&renewed)
		settle()
		n.wantSigning(0, 2, 3)
	})
}

// They go back to before they had seen a checkpoint, and have lost the root file. Only the node shows that the network is not new.
func TestAttestersWithNoRootFileSignOnlyForANewNetwork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		n.unwitness(everyone...)
		n.given.Store(nil)
		n.restore(n.backup())
		check(n.Mine(5))
		n.restore(n.backup())
		n.up(everyone...)
		for i, a := range n.attesters {
			if a.Status().State != NoPeers || n.checked(i) != 3 {
				t.Errorf("with %d blocks saved, attester %d is %+v", n.checked(i), i, a.Status())
			}
		}
	})
}
