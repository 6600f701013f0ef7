package archive

import (
	"crypto/ed25519"
	"errors"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

func TestNoKeyFollowsFromTheSeed(t *testing.T) {
	seen, c := map[string]bool{}, small(2)
	c.Keys = nil
	for range 2 {
		x, err := BuildIndex(t.Context(), c.ledger(), c.Blocks, func(uint64) {})
		check(t, err)
		seen[x.root.Network()], seen[rootOf(open(t, c)).Network()] = true, true
	}
	if len(seen) != 4 {
		t.Errorf("two indexes and two archives of one seed have these attesters: %v", seen)
	}
}

func TestAnArchiveWithAFolderDoesNotSignForItself(t *testing.T) {
	c := small(2)
	for _, c.Keys = range [][]ed25519.PrivateKey{nil, randomKeys()} {
		c.Dir = t.TempDir()
		if _, err := Open(t.Context(), c); err == nil || !strings.Contains(err.Error(), "needs attesters") {
			t.Errorf("error = %v", err)
		}
	}
}

// withKeyFiles returns the folder of a node that signed for itself, and its keys.
func withKeyFiles(t *testing.T) (*disktest.Mem, []ed25519.PrivateKey) {
	dir, keys := disktest.NewMem(), randomKeys()
	check(t, disk.Replace(dir, journalFile, appendLine(nil, journalHead{Version: versionKeyFiles})))
	for i, key := range keys {
		check(t, disk.Replace(dir, keyFile(i), MarshalKey(key)))
	}
	return dir, keys
}

// The node's disk, or the attesters', fails at each step in turn. The power then goes, and the move is repeated.
func TestAMoveThatIsCutShortLosesNoKey(t *testing.T) {
	for failAt, finished := 0, false; !finished; failAt++ {
		dir, keys := withKeyFiles(t)
		given, left := map[int]ed25519.PrivateKey{}, failAt
		step := func(disktest.Op, string) error {
			if left--; left == -1 {
				return errors.New("I/O error")
			}
			return nil
		}
		give := func(i int, key ed25519.PrivateKey) error {
			err := step("", "")
			if err == nil && key != nil {
				given[i] = key
			}
			return err
		}
		dir.SetFault(step)
		err := HandOverKeys(dir, give)
		if finished, left = left >= 0, -1; finished && err != nil {
			t.Fatal(err)
		}
		dir = dir.PowerLoss(rand.New(rand.NewPCG(1, uint64(failAt))))
		if finished {
			check(t, holdsNoKey(dir))
		}
		check(t, errors.Join(HandOverKeys(dir, give), holdsNoKey(dir)))
		for i, key := range keys {
			if !key.Equal(given[i]) {
				t.Fatalf("after a failure at step %d, key %d is lost", failAt, i)
			}
		}
	}
}

func FuzzParseKey(f *testing.F) {
	f.Add([]byte("-----BEGIN PRIVATE KEY-----\nMC4CAQAwBQYDK2VwBCIEIAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA\n-----END PRIVATE KEY-----\n"))
	f.Fuzz(func(t *testing.T, text []byte) {
		if key, err := ParseKey(text); (err == nil) != (len(key) == 64) {
			t.Errorf("a key of %d bytes, and %v", len(key), err)
		}
	})
}
