package historydisk_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"testing"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/history/historytest"
	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
	"github.com/larchain/tracewell/internal/storage/historydisk"
)

const (
	epoch  = history.EpochSize
	sector = 4096
)

func header(block uint64) [32]byte { return sha256.Sum256(binary.AppendUvarint(nil, block)) }

func chain(size uint64) *history.Builder {
	b := historytest.NewBuilder()
	for n := range size {
		b.Append(header(n))
	}
	return b
}

var firstRoot = chain(1).Root(8)

func check(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func pull(t *testing.T, log *history.Log, sizes ...uint64) {
	t.Helper()
	for _, size := range sizes {
		check(t, log.Pull(t.Context(), chain(size)), log.Maintain())
	}
}

// wantProofs has a log prove some blocks, from their short stubs, to a client with the first root file.
func wantProofs(t *testing.T, what string, log *history.Log, blocks ...uint64) {
	t.Helper()
	for _, block := range blocks {
		stub := header(block)
		proof, err := log.Prove(block, stub[:], 1)
		if p, _, wrong := firstRoot.Anchor().Verify(proof); err != nil || wrong != nil || p.Hash() != stub {
			t.Fatalf("%s: block %d: %v, %v", what, block, err, wrong)
		}
	}
}

// held has a block for each kind of file in a usedFolder: a whole epoch, a partial epoch, and the tip's two epochs.
var held = []uint64{590, 2*epoch + 3, 6*epoch + 9, 7*epoch + 200}

func usedFolder(t *testing.T) *disktest.Mem {
	mem := disktest.NewMem()
	pull(t, historydisk.Open(firstRoot, mem), 600, 2*epoch+300, 7*epoch+300)
	return mem
}

// badSector is a folder in which one sector cannot be read, until its file is replaced.
type badSector struct {
	disk.FS
	name string
	off  int64
}

func (b *badSector) ReadAt(name string, p []byte, off int64) error {
	if name == b.name && off < b.off+sector && off+int64(len(p)) > b.off {
		return syscall.EIO
	}
	return b.FS.ReadAt(name, p, off)
}

func (b *badSector) Rename(from, to string) error {
	if to == b.name {
		b.name = ""
	}
	return b.FS.Rename(from, to)
}

func flip(t *testing.T, fsys disk.FS, name string, off int64) {
	b := []byte{0}
	check(t, fsys.ReadAt(name, b, off))
	check(t, fsys.WriteAt(name, []byte{b[0] ^ 4}, off))
}

func TestNoOneSectorCostsAnything(t *testing.T) {
	used := usedFolder(t)
	sizes, err := disk.List(used)
	check(t, err)
	for name, size := range sizes {
		for off := int64(0); off < size; off += sector {
			for kind, damage := range map[string]func(disk.FS) disk.FS{
				"a bit": func(fsys disk.FS) disk.FS {
					flip(t, fsys, name, off+min(size-off-1, 100+off/sector))
					return fsys
				},
				"zeros": func(fsys disk.FS) disk.FS {
					check(t, fsys.WriteAt(name, make([]byte, sector), off))
					return fsys
				},
				"a cut end": func(fsys disk.FS) disk.FS {
					check(t, fsys.Truncate(name, max(size-1-off/sector*400, 0)))
					return fsys
				},
				"a read error": func(fsys disk.FS) disk.FS { return &badSector{fsys, name, off} },
			} {
				what, fsys := fmt.Sprintf("%s in %s at %d", kind, name, off), damage(used.Clone())
				log := historydisk.Open(firstRoot, fsys)
				wantProofs(t, what, log, held...)
				_, err := log.Scrub()
				mended, unread := disk.ReadFile(fsys, name)
				if want, _ := disk.ReadFile(used, name); err != nil || unread != nil || !bytes.Equal(mended, want) {
					t.Fatalf("%s is not mended: %v, %v", what, err, unread)
				}
			}
		}
	}
}

func TestAFileThatCannotBeReadIsNeitherLostNorGivenUp(t *testing.T) {
	used := usedFolder(t)
	sizes, err := disk.List(used)
	check(t, err)
	for name := range sizes {
		for _, restart := range []bool{false, true} {
			// The log goes on with the chain meanwhile, or follows an older peer, or nobody.
			for _, next := range [][]uint64{{20 * epoch}, {3*epoch + 1}, {}} {
				mem := used.Clone()
				contents, _ := disk.ReadFile(used, name)
				failing := &unreadable{mem, contents}
				log := historydisk.Open(firstRoot, failing)
				pull(t, log, next...)
				if failing.contents = nil; restart {
					log = historydisk.Open(firstRoot, mem.PowerLoss(nil))
				}
				check(t, log.Maintain())
				wantProofs(t, fmt.Sprint(name, restart, next), log, held...)
			}
		}
	}
}

// unreadable is a folder that fails all reads of one file, by whatever name.
type unreadable struct {
	disk.FS
	contents []byte
}

func (u *unreadable) ReadAt(name string, p []byte, off int64) error {
	if all, _ := disk.ReadFile(u.FS, name); u.contents != nil && bytes.Equal(all, u.contents) {
		return syscall.EIO
	}
	return u.FS.ReadAt(name, p, off)
}

func TestPowerLossAtAnyStepLosesNoProof(t *testing.T) {
	used := usedFolder(t)
	for steps, done := 0, false; !done; steps++ {
		mem, left := used.Clone(), steps
		log := historydisk.Open(firstRoot, mem)
		mem.SetFault(func(op disktest.Op, _ string) error {
			if op.Changes() {
				if left--; left < 0 {
					return syscall.EIO
				}
			}
			return nil
		})
		b := chain(20 * epoch)
		check(t, log.Pull(t.Context(), b), log.Fill(t.Context(), b, 2))
		done = log.Maintain() == nil
		wantProofs(t, fmt.Sprint("step ", steps), historydisk.Open(firstRoot, mem.PowerLoss(nil)), held...)
		if _, err := mem.Size("history.tip.1"); done && err == nil {
			t.Error("a remnant is kept beside its whole epoch")
		}
	}
}

// plainFolder returns one as earlier releases wrote it, with the hashes of some epochs.
func plainFolder(t *testing.T, size uint64, epochs ...uint64) *disktest.Mem {
	mem, b := disktest.NewMem(), chain(size)
	write := func(name string, head []byte, first, end uint64) {
		hashes, err := b.HeaderHashes(t.Context(), first, int(end-first))
		check(t, err, disk.Replace(mem, name, history.AppendHashes(slices.Concat([]byte{1}, head), hashes)))
	}
	roots, err := b.EpochRoots(t.Context(), 0, int(size/epoch))
	check(t, err)
	write("history.roots", history.AppendHashes(nil, roots), 0, 0)
	write("history.tip", codec.AppendBytes(nil, b.Root(8).Anchor().Marshal()), (max(size/epoch, 1)-1)*epoch, size)
	for _, index := range epochs {
		write(fmt.Sprint("history.", index), nil, index*epoch, (index+1)*epoch)
	}
	return mem
}

func TestFilesWithoutParityOpenWholeAndGetIt(t *testing.T) {
	mem := plainFolder(t, 7*epoch+300, 1, 2)
	log := historydisk.Open(chain(30*epoch).Root(8), mem)
	wantProofs(t, "at first", log, held...)
	_, err := log.Scrub()
	check(t, err, log.Maintain())
	sizes, err := disk.List(mem)
	check(t, err)
	for name := range sizes {
		check(t, mem.WriteAt(name, make([]byte, sector), 0))
	}
	wantProofs(t, "with a sector of each file lost", historydisk.Open(firstRoot, mem), held...)
}

// full is a store with no room, and items of one block.
type full uint64

func (full) HasRoom() bool                    { return false }
func (f full) MayHold(first, end uint64) bool { return first <= uint64(f) && uint64(f) < end }

func TestBesideAFullStoreHistoryStaysWithinItsRoom(t *testing.T) {
	mem := disktest.NewMem()
	quota, err := disk.NewQuota(mem, 160<<10)
	check(t, err)
	log, b := historydisk.Open(firstRoot, quota), chain(0)
	log.Beside(full(590))
	for step := range uint64(60) {
		for range 300 + step/50*1000 {
			b.Append(header(b.Size()))
		}
		check(t, log.Pull(t.Context(), b), log.Maintain())
	}
	if log = historydisk.Open(firstRoot, mem.PowerLoss(nil)); log.Size() != b.Size() {
		t.Errorf("a restart took the log from size %d to %d", b.Size(), log.Size())
	}
	wantProofs(t, "after a restart", log, 590)
}

func TestEpochsThatNoItemNeedsMakeWayForTheTip(t *testing.T) {
	mem := plainFolder(t, 9*epoch+1, 0, 1, 2, 3, 4, 5, 6, 7, 8)
	unbounded, err := disk.NewQuota(mem, disk.Unlimited)
	check(t, err)
	quota, err := disk.NewQuota(mem, unbounded.Used())
	check(t, err)
	log := historydisk.Open(firstRoot, quota)
	log.Beside(full(590))
	if check(t, log.Pull(t.Context(), chain(11*epoch))); log.Maintain() == nil || !errors.Is(log.Fault(), disk.ErrFull) {
		t.Fatalf("in a full folder the fault is %v", log.Fault())
	}
	_, _ = log.Scrub() // it finds no room to give the tip parity
	check(t, log.Maintain(), log.Fault())
	if log = historydisk.Open(firstRoot, mem); log.Size() != 11*epoch {
		t.Errorf("the saved log has size %d", log.Size())
	}
	wantProofs(t, "after a restart", log, 590)
}

func TestTheRootFindsAWrongBitInAFileWithoutParity(t *testing.T) {
	for _, off := range []int64{0, 1, 16000} {
		mem := plainFolder(t, 7*epoch+300, 1)
		flip(t, mem, "history.1", off)
		log := historydisk.Open(firstRoot, mem)
		_, err := log.Scrub()
		check(t, err, log.Maintain())
		wantProofs(t, fmt.Sprint("byte ", off), historydisk.Open(firstRoot, mem), 590)
	}
}
