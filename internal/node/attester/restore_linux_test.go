package attester

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/larchain/tracewell/internal/node/archive"
	"github.com/larchain/tracewell/internal/storage/disk"
)

var errUnvouched = errors.New("nobody vouches for the folder")

// A home is an attester's folder on a real disk.
type home string

func (h home) file(name string) string { return filepath.Join(string(h), name) }

func (h home) init(key ed25519.PrivateKey) (ed25519.PublicKey, error) {
	dir := must(disk.Open(string(h)))
	defer dir.Close()
	return Init(dir, h.file(MarkFile), key)
}

// run lets the attester do all that it will.
func (h home) run(t *testing.T, s Source) error {
	dir := must(disk.Open(string(h)))
	defer dir.Close()
	c := config(dir, s)
	c.Mark, c.Vouch = h.file(MarkFile), func() error { return errUnvouched }
	a, err := Open(c)
	if err == nil {
		ctx, cancel := context.WithTimeout(t.Context(), 3*retryAfter)
		defer cancel()
		a.Run(ctx)
	}
	return err
}

// unmarked is a history as the releases wrote it.
func unmarked(text []byte) []byte { return bytes.Replace(text, []byte(`,"marked":true`), nil, 1) }

func TestAnAttesterRestoredFromABackupSignsNoSecondHistory(t *testing.T) {
	for _, released := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			h := home(t.TempDir())
			keys := []ed25519.PublicKey{must(h.init(nil))}
			backup := map[string][]byte{savedFile: must(os.ReadFile(h.file(savedFile))), MarkFile: must(os.ReadFile(h.file(MarkFile)))}
			restore := func() {
				for name, text := range backup {
					check(os.WriteFile(h.file(name), text, 0o600))
				}
			}
			if released {
				backup = map[string][]byte{savedFile: unmarked(backup[savedFile])}
				check(os.Remove(h.file(MarkFile)))
				restore()
			}
			fork := node(t, small(1, keys))
			check(errors.Join(fork.Reorg(archive.Depth-1), fork.Mine(2)))
			first, second := &recorded{Source: node(t, small(3, keys))}, &recorded{Source: proposing{fork}}
			check(errors.Join(h.run(t, first), h.run(t, first)))
			restore()
			if err := h.run(t, second); !errors.Is(err, errUnvouched) || len(first.votes) == 0 || len(second.votes) > 0 {
				t.Errorf("a release's backup: %v; the start gives %v, with %d votes before it and %d after", released, err, len(first.votes), len(second.votes))
			}
		})
	}
}

func TestAKeyThatIsBroughtBackEmptiesNoHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, key, _ := ed25519.GenerateKey(nil)
		h := home(t.TempDir())
		n := node(t, small(3, []ed25519.PublicKey{must(h.init(key))}))
		check(errors.Join(h.run(t, n), os.Remove(h.file(keyFile))))
		whole := must(os.ReadFile(h.file(savedFile)))
		check(os.Remove(h.file(savedFile)))
		if _, err := h.init(key); err == nil {
			t.Error("a history that the mark knows of is begun anew")
		}
		check(os.Remove(h.file(MarkFile)))
		for _, damaged := range [][]byte{{}, whole[:50], bytes.Replace(whole, []byte("checkpoint"), []byte("checkpoinu"), 1)} {
			check(os.WriteFile(h.file(savedFile), damaged, 0o600))
			if _, err := h.init(key); err == nil || !bytes.Equal(must(os.ReadFile(h.file(savedFile))), damaged) {
				t.Errorf("over %q, Init gives %v, or changes the file", damaged, err)
			}
		}
		check(os.WriteFile(h.file(savedFile), unmarked(whole), 0o600))
		must(h.init(key))
		check(h.run(t, n))
	})
}
