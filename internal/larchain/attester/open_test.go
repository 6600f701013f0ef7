//go:build open

package attester

import (
	"bytes"
	"testing"
	"testing/synctest"

	"github.com/larchain/tracewell/internal/larchain/archive"
)

func TestAnAttesterRestoredFromABackupSignsNoSecondHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disks, keys := folders(1)
		backup, fork := disks[0].Clone(), node(t, small(1, keys))
		check(fork.Reorg(archive.Depth - 1))
		check(fork.Mine(2))
		first, second := &recorded{Source: node(t, small(3, keys))}, &recorded{Source: proposing{fork}}
		_, stop := start(t, disks[0], first)
		settle()
		stop()
		_, stop = start(t, backup, second)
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
