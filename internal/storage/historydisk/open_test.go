//go:build open

package historydisk_test

import (
	"testing"

	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
	"github.com/larchain/tracewell/internal/storage/historydisk"
)

// roomy is a store with room, and items of one block.
type roomy struct{ full }

func (roomy) HasRoom() bool { return true }

// See journal/bugs/hashes-and-bans-grow.md.
func TestEpochsThatNoItemNeedsDoNotPileUp(t *testing.T) {
	const epochs = 100
	quota, err := disk.NewQuota(disktest.NewMem(), disk.Unlimited)
	check(t, err)
	log, b := historydisk.Open(firstRoot, quota), chain(0)
	log.Beside(roomy{590})
	for range 2 * epochs {
		for range epoch / 2 {
			b.Append(header(b.Size()))
		}
		check(t, log.Pull(t.Context(), b), log.Maintain())
		_, err := log.Scrub()
		check(t, err)
	}
	if wantProofs(t, "at the end", log, 590); quota.Used() > 256<<10 {
		t.Errorf("%d epochs take %d bytes, though only one has an item", epochs, quota.Used())
	}
}
