package repair_test

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/repair/custody"
	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

// files returns the bytes of those whose names have a prefix, but for indexes.
func files(d disk.FS, prefix string) map[string][]byte {
	found := map[string][]byte{}
	sizes, _ := disk.List(d)
	for name := range sizes {
		if strings.HasPrefix(name, prefix) && !strings.HasSuffix(name, ".index") {
			found[name], _ = disk.ReadFile(d, name)
		}
	}
	return found
}

func firstBundles(d disk.FS) (string, []byte) {
	found := files(d, "bundles-")
	name := slices.Min(slices.Collect(maps.Keys(found)))
	return name, found[name]
}

// Each harm is to the last holder of every block. It must wait, and then give up only what it cannot read.
func TestOnlyAbandonRetiresOverDamage(t *testing.T) {
	t.Parallel()
	takeAway := func(d disk.FS) error {
		name, _ := firstBundles(d)
		return d.Remove(name)
	}
	for name, c := range map[string]struct {
		harm func(disk.FS) error
		// running says that the harm comes after the start, and named that the peer can say which blocks it cost.
		running, named bool
	}{
		"a file is away": {harm: takeAway, named: true},
		"zeros while it runs": {running: true, named: true, harm: func(d disk.FS) error {
			name, data := firstBundles(d)
			return d.WriteAt(name, make([]byte, len(data)/3), int64(len(data)/3))
		}},
		"a file is away, and the manifest has a bad bit": {harm: func(d disk.FS) error {
			err := takeAway(d)
			for name, data := range files(d, "roll") {
				err = errors.Join(err, d.WriteAt(name, []byte{data[0] ^ 1}, 0))
			}
			return err
		}},
		"a file is away, and so is the manifest": {harm: func(d disk.FS) error {
			err := takeAway(d)
			for name := range files(d, "roll") {
				err = errors.Join(err, d.Remove(name))
			}
			return err
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				n := peertest.New(t, peertest.Options{Seed: 54, Peers: 6, Blocks: 40, ShardBits: 2})
				time.Sleep(time.Minute)
				last := n.Nodes[0]
				err := last.Peer.Close()
				last.Peer = nil
				if n.Kill(n.Nodes[1:]...); c.running {
					n.Start(last)
				}
				if err := errors.Join(err, c.harm(last.Disk)); err != nil {
					t.Fatal(err)
				}
				for _, node := range n.Nodes[1:] {
					node.Disk = disktest.NewMem()
				}
				n.Start(slices.DeleteFunc(slices.Clone(n.Nodes), func(node *peertest.Node) bool { return node.Peer != nil })...)
				mustWait(t, last, 10*time.Minute, custody.Unread)

				leaver, readable := last.Peer, keysOf(n, last)
				leaver.SetAbandon(true)
				mustRetire(t, n, last, 5*time.Minute, readable, item.Quorum)
				var lost blockset.Set
				for block := uint64(1); block <= 40; block++ {
					if !slices.Contains(readable, item.BundleKey(block)) {
						lost.Add(blockset.One(block))
					}
				}
				want := "whatever the peer could neither read nor name"
				if c.named {
					want = "the bundles of blocks " + lost.String() + "\n"
				}
				if got := strings.Join(leaver.Abandoned(), "\n") + "\n"; len(lost) == 0 || len(lost) > 10 || !strings.Contains(got, want) {
					t.Errorf("it lost blocks %v, and says %q", lost, got)
				}
			})
		})
	}
}

// The error begins just before the last holder would have retired, and passes within minutes.
func TestAbandonDoesNotGiveUpWhatAPassingErrorHides(t *testing.T) {
	t.Parallel()
	t.Run("one file", func(t *testing.T) { abandonInAPassingError(t, false) })
	t.Run("the whole folder", func(t *testing.T) { abandonInAPassingError(t, true) })
}

func abandonInAPassingError(t *testing.T, everywhere bool) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := peertest.New(t, peertest.Options{Seed: 55, Peers: 6, Blocks: 40, ShardBits: 2})
		n.AwaitCopies(6, 2*time.Minute)
		time.Sleep(3 * time.Minute)
		leaver, folder := n.Nodes[0].Peer, n.Nodes[0].Disk
		name, _ := firstBundles(folder)
		passes := time.Now().Add(3 * time.Minute)
		folder.SetFault(func(op disktest.Op, file string) error {
			if (everywhere || op == disktest.Read && file == name) && time.Now().Before(passes) {
				return syscall.EIO
			}
			return nil
		})
		leaver.SetAbandon(true)
		if mustRetire(t, n, n.Nodes[0], 20*time.Minute, n.Keys(), item.Quorum); len(leaver.Abandoned()) > 0 {
			t.Errorf("it has given up %q", leaver.Abandoned())
		}
	})
}
