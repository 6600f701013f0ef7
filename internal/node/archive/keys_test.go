package archive

import (
	"context"
	"crypto/ed25519"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/proof/history"
)

// network opens and closes an archive, and names its attesters.
func network(t *testing.T, c Config, keys Keys) string {
	t.Helper()
	c.Keys = keys
	a := open(t, c)
	check(t, a.Close())
	return rootOf(a).Network()
}

func TestANewChainHasKeysThatNobodyCanDerive(t *testing.T) {
	c := small(2)
	seen := map[string]bool{network(t, c, SeedKeys): true}
	for _, c.Dir = range []string{"", "", t.TempDir(), t.TempDir()} {
		seen[network(t, c, SecretKeys)] = true
	}
	if len(seen) != 5 {
		t.Errorf("five chains have these attesters: %v", seen)
	}
	for _, keys := range []Keys{SeedKeys, SecretKeys, ReplaceSeedKeys} {
		if again := network(t, c, keys); again != network(t, c, SecretKeys) || !seen[again] {
			t.Errorf("under Keys(%d), a restart changed the attesters", keys)
		}
	}
	if info, err := os.Stat(filepath.Join(c.Dir, keyFile(0))); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("a key's file is %v, %v", info, err)
	}
}

func TestASavedChainKeepsItsSeedKeysUntilAsked(t *testing.T) {
	first, c := saved(t)
	if network(t, c, SecretKeys) != rootOf(first).Network() {
		t.Fatal("a restart changed the attesters")
	}
	c.Keys = ReplaceSeedKeys
	moved := open(t, c)
	if tipHash(moved) != tipHash(first) || !moved.HasSecretKeys() {
		t.Fatalf("the tip is %d, and was %d; secret keys: %v", moved.Tip(), first.Tip(), moved.HasSecretKeys())
	}
	verifyItems(t, rootOf(moved), moved, 1, moved.Final())

	forger := open(t, small(300))
	forged, err := forger.Checkpoint(t.Context())
	check(t, err)
	if _, err := rootOf(moved).Anchor().Restore(forged); !errors.Is(err, history.ErrInvalid) {
		t.Errorf("a checkpoint under the seed's keys gives %v", err)
	}
}

func TestLostKeysAreNotMadeAnew(t *testing.T) {
	for want, spoil := range map[string]func(path string) error{
		"no such file":   os.Remove,
		"not an Ed25519": func(path string) error { return os.Truncate(path, 40) },
		"same as attester-1": func(path string) error {
			check(t, os.Remove(path))
			return os.Link(filepath.Join(filepath.Dir(path), keyFile(0)), path)
		},
	} {
		c := small(2)
		c.Dir, c.Keys = t.TempDir(), ReplaceSeedKeys
		network(t, c, c.Keys)
		check(t, spoil(filepath.Join(c.Dir, keyFile(2))))
		if _, err := Open(t.Context(), c); err == nil || !strings.Contains(err.Error(), want) || !strings.Contains(err.Error(), "attester-3.key") {
			t.Errorf("error = %v, want one with %q", err, want)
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

func TestKeysMoveOffANodeWithoutANewRootFile(t *testing.T) {
	c := small(2)
	c.Dir, c.Keys = t.TempDir(), SecretKeys
	first := open(t, c)
	check(t, first.Close())
	var keys []ed25519.PrivateKey
	for i := range attesters {
		text, err := os.ReadFile(filepath.Join(c.Dir, keyFile(i)))
		key, unread := ParseKey(text)
		check(t, errors.Join(err, unread, os.Remove(filepath.Join(c.Dir, keyFile(i)))))
		keys, c.Attesters = append(keys, key), append(c.Attesters, key.Public().(ed25519.PublicKey))
	}
	moved := open(t, c)
	var frontier history.Frontier
	for _, hash := range moved.headerHashes(0, 3) {
		frontier, _ = frontier.Extend(hash)
	}
	ended, cancel := context.WithCancel(t.Context())
	cancel() // so a vote waits for nothing
	for _, key := range keys[1:] {
		_, err := moved.Cast(ended, frontier.Sign(larchain.ChainID, key))
		check(t, err)
	}
	verifyItems(t, rootOf(first), moved, 1, 2)
	check(t, moved.Close())

	c.Attesters = nil
	if _, err := Open(t.Context(), c); err == nil || !strings.Contains(err.Error(), "--attesters") {
		t.Errorf("without its attesters, the folder gives %v", err)
	}
}
