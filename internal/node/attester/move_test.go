package attester

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/larchain/tracewell/internal/node/archive"
	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

// withKeys turns a node's folder into a copy of one that signed for itself.
func (n *network) withKeys(dir string) string {
	journal := filepath.Join(dir, "chain.jsonl")
	check(os.WriteFile(journal, bytes.Replace(must(os.ReadFile(journal)), []byte(`"version":3`), []byte(`"version":2`), 1), 0o600))
	for i, d := range n.disks {
		check(os.WriteFile(filepath.Join(dir, fmt.Sprintf("attester-%d.key", i+1)), archive.MarshalKey(must(load(d)).key), 0o600))
	}
	return dir
}

// move gives the attesters new folders, with the keys from a copy of a node's.
func (n *network) move(backup string) {
	n.down(everyone...)
	to := n.t.TempDir()
	must(MoveKeys(n.t.Context(), n.withKeys(n.copyOf(backup)), to))
	for i := range n.disks {
		n.disks[i] = disktest.NewMem()
		for _, name := range []string{keyFile, savedFile} {
			check(disk.Replace(n.disks[i], name, must(os.ReadFile(filepath.Join(Folder(to, i), name)))))
		}
	}
}

// Keys from the live folder bring their history, so they need no peer to remember. Those from an old backup do.
func TestMovedKeysSignNoSecondHistory(t *testing.T) {
	for _, live := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			n := newNetworkWithPeers(t)
			old := n.backup()
			check(n.send())
			n.grow(archive.Depth)
			if live {
				n.overlay.hiding.Store(overlayPeers)
				n.move(n.dir)
			} else {
				n.move(old)
			}
			n.restore(old)
			n.up(everyone...)
			n.grow(200)
			n.wantOneHistory()
		})
	}
}

func TestAMoveThatIsCutShortCanBeRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, to := newNetwork(t), t.TempDir()
		must(MoveKeys(t.Context(), n.withKeys(n.backup()), to))
		check(os.Remove(filepath.Join(Folder(to, 0), keyFile)))
		must(MoveKeys(t.Context(), n.withKeys(n.backup()), to))
		if size := must(Checked(Folder(to, 0))); size != 3 {
			t.Errorf("the history has %d blocks", size)
		}
	})
}
