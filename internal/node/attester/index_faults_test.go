package attester

import (
	"context"
	"crypto/ed25519"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/node/archive"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

func pick[T any](rng *rand.Rand, from []T) T { return from[rng.IntN(len(from))] }

func wantCheckpoint(t *testing.T, a *archive.Archive, blocks int) {
	t.Helper()
	if err := a.Mine(blocks); err != nil {
		t.Fatal(err)
	}
	settle()
	if _, err := a.Checkpoint(t.Context()); err != nil {
		t.Fatal(err)
	}
	if size := signed(t, a.Root(4, history.BySubnet, nil), a); size != a.Final()+1 {
		t.Fatalf("%d blocks are signed, of %d", size, a.Final()+1)
	}
}

// wantMendedIndex reads the index until it is whole, since a read is what finds most damage.
func wantMendedIndex(t *testing.T, a *archive.Archive) {
	t.Helper()
	for range 8 {
		wantCheckpoint(t, a, 1)
		time.Sleep(30 * time.Second)
		if must(a.IndexSize(t.Context())) > a.Final() && verifyIndex(t, a.Root(4, history.BySubnet, nil), a, a.Final()+1) == nil {
			return
		}
	}
	wantIndex(t, a)
}

func anyIndexFile(rng *rand.Rand) string {
	return pick(rng, []string{"index-size", "index-0.entries", "index-0.tables", "index-1.entries", "index-1.tables"})
}

var indexFaults = []func(*disktest.Mem, *rand.Rand){
	func(m *disktest.Mem, rng *rand.Rand) { m.SetSize(m.Bytes() + 2000 + rng.Int64N(5000)) },
	func(m *disktest.Mem, rng *rand.Rand) { m.SetSize(m.Bytes() + 1<<20 + rng.Int64N(20_000)) },
	func(m *disktest.Mem, _ *rand.Rand) { m.SetSize(max(m.Bytes(), 2000)) },
	func(m *disktest.Mem, rng *rand.Rand) { _ = m.Remove(anyIndexFile(rng)) },
	func(m *disktest.Mem, rng *rand.Rand) { // a bad sector, which goes with its file
		bad := anyIndexFile(rng)
		var gone atomic.Bool
		m.SetFault(func(op disktest.Op, name string) error {
			if strings.HasPrefix(name, bad) && (op == disktest.Remove || op == disktest.Rename) {
				gone.Store(true)
			} else if name == bad && op == disktest.Read && !gone.Load() {
				return syscall.EIO
			}
			return nil
		})
	},
}

func TestNoStateOfTheIndexStopsACheckpointOrAStart(t *testing.T) {
	forSeeds(t, 30, func(t *testing.T, rng *rand.Rand) {
		disks, keys := folders(1)
		disks = append(disks, disktest.NewMem())
		c := withIndex(small(60, keys), disks[1])
		c.BlockScale = 0.01
		for starts := 1; ; starts++ {
			a, err := archive.Open(t.Context(), c)
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { check(a.Close()) })
			if _, err := Open(config(disks[0], a)); err != nil {
				t.Fatal(err)
			}
			_, stop := start(t, disks[0], a)
			for range 3 {
				wantCheckpoint(t, a, 1+rng.IntN(8))
				pick(rng, indexFaults)(pick(rng, disks), rng)
			}
			if starts == 3 {
				disks[0].SetSize(0)
				disks[1].SetSize(0)
				wantMendedIndex(t, a)
				return
			}
			stop()
			check(a.Close())
			c.Blocks = a.Final()
		}
	})
}

func TestIndexFilesMayBeRemovedOrReplacedAtAnyTime(t *testing.T) {
	forSeeds(t, 6, func(t *testing.T, rng *rand.Rand) {
		paths := []string{t.TempDir(), t.TempDir()}
		own := must(disk.Open(paths[0]))
		t.Cleanup(func() { check(own.Close()) })
		c := withIndex(small(70, []ed25519.PublicKey{must(Init(own, nil))}), nil)
		c.Dir, c.BlockScale = paths[1], 0.01
		a := node(t, c)
		start(t, own, a)
		for i := range 4 {
			wantCheckpoint(t, a, 1+rng.IntN(8))
			file := filepath.Join(paths[i%2], anyIndexFile(rng))
			check(disk.IgnoreMissing(pick(rng, []func() error{
				func() error { return os.Remove(file) },
				func() error { return os.Truncate(file, rng.Int64N(2000)) },
				func() error { return errors.Join(os.Remove(file), os.WriteFile(file, []byte("other"), 0o600)) },
			})()))
		}
		wantMendedIndex(t, a)
	})
}

type countingSource struct {
	Source
	blocks atomic.Int64
}

func (s *countingSource) Items(ctx context.Context, block uint64) ([]item.Item, error) {
	s.blocks.Add(1)
	return s.Source.Items(ctx, block)
}

func TestAnIndexWithNoRoomReadsNothingUntilItHasSome(t *testing.T) {
	forSeeds(t, 4, func(t *testing.T, rng *rand.Rand) {
		disks, keys := folders(1)
		disks[0].SetSize(disks[0].Bytes() + 1<<20 + 3000 + rng.Int64N(5000))
		a := node(t, withIndex(small(60, keys), disktest.NewMem()))
		source := &countingSource{Source: a}
		attester, _ := start(t, disks[0], source)
		settle()
		before := source.blocks.Load()
		time.Sleep(20 * time.Second)
		if more, status := source.blocks.Load()-before, attester.Status(); more > 0 || status.IndexAdvice == "" {
			t.Fatalf("it read %d blocks more, and says %+v", more, status)
		}
		disks[0].SetSize(0)
		settle()
		wantIndex(t, a)
	})
}
