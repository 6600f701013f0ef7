package devnet

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/larchain/tracewell/internal/node/attester"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/historydisk"
)

// A devnet's folder may be copied or moved, so the devnet vouches for its attesters' folders. This file checks what an owner would.

// claimKeys fails while another devnet with the same keys runs within reach. The two would become one network with two histories.
func (n *Net) claimKeys(ctx context.Context, keys []ed25519.PublicKey) (err error) {
	if runtime.GOOS != "linux" { // no other has sockets without files, or the addresses that a devnet needs
		return nil
	}
	n.claim, err = new(net.ListenConfig).Listen(ctx, "unix", fmt.Sprintf("@tracewell-devnet-%x", []byte(keys[0])))
	if errors.Is(err, syscall.EADDRINUSE) {
		return errors.New("a devnet with the same keys is running, from this folder's original or a copy; stop it, or choose a new --dir")
	}
	return err
}

// eraPrefix, and then the layout's era, names an empty file.
const eraPrefix = "era-"

// markEra leaves a name that no earlier backup has. One that is unpacked over the folder puts back
// all that the attesters and peers remember, and leaves only files with new names, such as the peers' later blocks.
func markEra(fsys disk.FS, era int) error {
	earlier, err := eraMarks(fsys)
	for _, n := range earlier {
		err = errors.Join(err, fsys.Remove(fmt.Sprint(eraPrefix, n)))
	}
	return errors.Join(err, disk.Replace(fsys, fmt.Sprint(eraPrefix, era), nil))
}

// checkEra fails if the folder has seen an era that its layout does not count.
func checkEra(fsys disk.FS, era int) error {
	marks, err := eraMarks(fsys)
	if len(marks) > 0 && slices.Max(marks) > era {
		return fmt.Errorf("a backup has been unpacked over newer files of this devnet; restore it whole, into an empty folder. "+
			"If instead an earlier release has run here, remove the folder's file %s%d", eraPrefix, slices.Max(marks))
	}
	return err
}

func eraMarks(fsys disk.FS) (marks []int, err error) {
	err = fsys.Walk(func(name string, _ int64) {
		if n, _ := strconv.Atoi(strings.TrimPrefix(name, eraPrefix)); name == fmt.Sprint(eraPrefix, n) {
			marks = append(marks, n)
		}
	})
	return marks, err
}

// checkAges fails if a peer has a checkpoint that the attesters do not remember.
func (n *Net) checkAges(keys []ed25519.PublicKey) error {
	var signed uint64
	for i := range keys {
		mark, _, err := attester.ReadMark(filepath.Join(attester.Folder(n.path("attesters"), i), attester.MarkFile))
		if err != nil {
			return err
		}
		signed = max(signed, mark.Size)
	}
	peers, err := os.ReadDir(n.path("peers"))
	if err != nil || signed == 0 {
		return disk.IgnoreMissing(err)
	}
	root, err := history.LoadRoot(n.Root)
	if err != nil {
		return disk.IgnoreMissing(err)
	}
	for _, peer := range peers {
		if known := historySize(root, n.path("peers", peer.Name())); known > signed {
			return fmt.Errorf("the peers know of block %d, and the attesters only of block %d; restore a backup whole, into an empty folder", known-1, signed-1)
		}
	}
	return nil
}

// historySize is zero for a folder that cannot be read, which its peer will report.
func historySize(root *history.Root, path string) uint64 {
	dir, err := disk.Inspect(path)
	if err != nil {
		return 0
	}
	defer dir.Close()
	return historydisk.Open(root, dir).Size()
}
