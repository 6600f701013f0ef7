//go:build open

package attester

import (
	"bytes"
	"errors"
	"testing"
	"testing/synctest"

	"github.com/larchain/tracewell/internal/node/archive"
)

// A snapshot of the whole disk leaves no sign of the restore, as a copy of its files does.
func TestAnAttesterRestoredFromASnapshotSignsNoSecondHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disks, keys := folders(1)
		snapshot, fork := disks[0].Clone(), node(t, small(1, keys))
		check(errors.Join(fork.Reorg(archive.Depth-1), fork.Mine(2)))
		first, second := &recorded{Source: node(t, small(3, keys))}, &recorded{Source: proposing{fork}}
		_, stop := start(t, disks[0], first)
		settle()
		stop()
		_, stop = start(t, snapshot, second)
		settle()
		stop()
		for _, before := range first.votes {
			for _, v := range second.votes {
				if v.Size == before.Size && !bytes.Equal(v.Signature, before.Signature) {
					t.Fatalf("it signed two histories of size %d", v.Size)
				}
			}
		}
	})
}
