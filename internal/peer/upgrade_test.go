package peer_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/lab/longtest"
	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

var untaggedIdentity = bytes.Repeat(codec.Seal(append([]byte("twid\x01"), make([]byte, 32)...)), 2)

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
		if err := errors.Join(err, disk.Replace(node.Disk, "identity", untaggedIdentity)); err != nil {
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

// withoutManifest returns a folder's items as the first releases kept them: in files of no generation, beside an empty journal.
func withoutManifest(t *testing.T, folder disk.FS) *disktest.Mem {
	old, generation := disktest.NewMem(), regexp.MustCompile(`\.[0-9a-f]{6}\.`)
	names, err := disk.List(folder)
	for name := range names {
		data, unread := disk.ReadFile(folder, name)
		switch {
		case strings.HasPrefix(name, "journal"):
			name, data = strings.Replace(name, ".v6-", ".v3-", 1), make([]byte, 1<<16)
		case strings.HasPrefix(name, "roll."), strings.HasSuffix(name, ".index"):
			continue
		}
		err = errors.Join(err, unread, disk.Replace(old, generation.ReplaceAllString(name, "."), data))
	}
	if err := errors.Join(err, disk.Replace(old, "identity", untaggedIdentity)); err != nil {
		t.Fatal(err)
	}
	return old
}

// Every peer loses the newest block's file. Only the network's locators can tell the leaver of that.
func TestAnUnlistedFolderRetiresOverALostShardOnlyWithAbandon(t *testing.T) {
	longtest.Skip(t)
	const blocks = 8
	for name, lost := range map[string]bool{"whole": false, "lost": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n := peertest.New(t, peertest.Options{Seed: 9, Peers: 6, ShardBits: 4, Blocks: blocks, Locators: 2})
				leaver, file := n.Nodes[0], fmt.Sprintf("bundles-%06x.", n.Sharding.Of(item.BundleKey(blocks)))
				for _, node := range n.Nodes {
					err := node.Peer.Close()
					n.Kill(node)
					names, unlisted := disk.List(node.Disk)
					for name := range names {
						if lost && strings.HasPrefix(name, file) {
							err = errors.Join(err, node.Disk.Remove(name))
						}
					}
					if err := errors.Join(err, unlisted); err != nil {
						t.Fatal(err)
					}
				}
				leaver.Disk = withoutManifest(t, leaver.Disk)
				n.Start(n.Nodes...)
				time.Sleep(time.Minute)
				retire := func() error {
					ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
					defer cancel()
					return leaver.Peer.Retire(ctx)
				}
				if err := retire(); (err != nil) != lost {
					t.Fatalf("Retire = %v", err)
				} else if !lost {
					return
				}
				leaver.Peer.SetAbandon(true)
				if err := retire(); err != nil || !slices.Contains(leaver.Peer.Abandoned(), fmt.Sprint("the bundles of blocks ", blocks)) {
					t.Errorf("Retire = %v, and it gave up %q", err, leaver.Peer.Abandoned())
				}
			})
		})
	}
}
