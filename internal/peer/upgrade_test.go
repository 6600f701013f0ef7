package peer_test

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

// A folder of version 3 has a journal, no manifest, and no tag in its identity.
func TestAnUpgradeThatStumblesLosesNoRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := peertest.New(t, peertest.Options{Seed: 9, Peers: item.Quorum, Blocks: 1})
		node := n.Join()
		n.Kill(node)
		names, err := disk.List(node.Disk)
		node.Disk = disktest.NewMem()
		for name := range names {
			if strings.HasPrefix(name, "journal") {
				err = errors.Join(err, disk.Replace(node.Disk, strings.Replace(name, ".v6-", ".v3-", 1), make([]byte, 1<<16)))
			}
		}
		identity := bytes.Repeat(codec.Seal(append([]byte("twid\x01"), make([]byte, 32)...)), 2)
		if err := errors.Join(err, disk.Replace(node.Disk, "identity", identity)); err != nil {
			t.Fatal(err)
		}
		node.Disk.SetFault(func(op disktest.Op, name string) error {
			if op != disktest.Stat && strings.HasPrefix(name, "journal") {
				return fs.ErrPermission
			}
			return nil
		})
		if n.Start(node); node.Peer.Close() == nil {
			t.Error("the first start has met no fault")
		}
		node.Disk.SetFault(nil)
		n.Start(node)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
		defer cancel()
		if err := node.Peer.Retire(ctx); err != nil {
			t.Errorf("%v; the peer misses %q", err, node.Peer.Stats().Store.Unaccounted)
		}
	})
}
