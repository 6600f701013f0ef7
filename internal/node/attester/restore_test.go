package attester

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/larchain/tracewell/internal/storage/disk"
)

// A home is an attester's folder on a real disk.
type home string

func (h home) file(name string) string { return filepath.Join(string(h), name) }

func (h home) init(key ed25519.PrivateKey) (ed25519.PublicKey, error) {
	dir := must(disk.Open(string(h)))
	defer dir.Close()
	return Init(dir, key)
}

// run lets the attester do all that it will.
func (h home) run(t *testing.T, s Source) {
	dir := must(disk.Open(string(h)))
	defer dir.Close()
	_, stop := start(t, dir, s)
	settle()
	stop()
}

// The released attesters kept these fields, and a file "signed.json".
func TestAReleasesFolderOpensWithItsHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := home(t.TempDir())
		n := node(t, small(3, []ed25519.PublicKey{must(h.init(nil))}))
		h.run(t, n)
		released := bytes.Replace(must(os.ReadFile(h.file(savedFile))), []byte("}\n"), []byte(`,"marked":true,"forgot":"some"}`), 1)
		check(errors.Join(os.WriteFile(h.file(savedFile), released, 0o600), os.WriteFile(h.file("signed.json"), []byte("{}"), 0o600)))
		before := must(Checked(string(h)))
		check(n.Mine(2))
		if h.run(t, n); before != 4 || must(Checked(string(h))) != 6 {
			t.Errorf("it opens with %d blocks, and goes on to %d", before, must(Checked(string(h))))
		}
	})
}

func TestAKeyThatIsBroughtBackEmptiesNoHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, key, _ := ed25519.GenerateKey(nil)
		h := home(t.TempDir())
		n := node(t, small(3, []ed25519.PublicKey{must(h.init(key))}))
		h.run(t, n)
		check(os.Remove(h.file(keyFile)))
		whole := must(os.ReadFile(h.file(savedFile)))
		for _, damaged := range [][]byte{{}, whole[:50], bytes.Replace(whole, []byte("checkpoint"), []byte("checkpoinu"), 1)} {
			check(os.WriteFile(h.file(savedFile), damaged, 0o600))
			if _, err := h.init(key); err == nil || !bytes.Equal(must(os.ReadFile(h.file(savedFile))), damaged) {
				t.Errorf("over %q, Init gives %v, or changes the file", damaged, err)
			}
		}
		check(os.WriteFile(h.file(savedFile), whole, 0o600))
		must(h.init(key))
		if size := must(Checked(string(h))); size != 4 {
			t.Errorf("the history has %d blocks", size)
		}
	})
}
