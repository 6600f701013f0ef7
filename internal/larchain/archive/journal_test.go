package archive

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/storage/disk"
)

// saved returns a closed archive that has grown, taken transactions and been reorganised, and its configuration.
func saved(t *testing.T) (*Archive, Config) {
	t.Helper()
	c := small(5)
	c.Dir = t.TempDir()
	a := open(t, c)
	check(t, a.Mine(3))
	pay(t, a, 0, larchain.Address{1})
	check(t, a.Reorg(4))
	pay(t, a, 1, larchain.Address{2})
	check(t, a.Mine(1))
	check(t, a.Mine(1))
	check(t, a.Close())
	return a, c
}

func editJournal(t *testing.T, c Config, edit func([]byte) []byte) {
	t.Helper()
	path := filepath.Join(c.Dir, journalFile)
	text, err := os.ReadFile(path)
	check(t, err)
	check(t, os.WriteFile(path, edit(text), 0o600))
}

func TestARestartCarriesOn(t *testing.T) {
	first, c := saved(t)
	second := open(t, c)
	if tipHash(second) != tipHash(first) || second.Final() != first.Final() {
		t.Fatalf("the tip is %d, and was %d", second.Tip(), first.Tip())
	}
	pay(t, second, 2, larchain.Address{3})
	check(t, second.Close())

	c.Blocks = 200
	third := open(t, c)
	if _, err := third.Locate(t.Context(), tipHash(second)); err != nil || third.Final() != 200 {
		t.Fatalf("the newest final block is %d; the last run's tip: %v", third.Final(), err)
	}
	verifyItems(t, rootOf(first), third, span(125, 150)...)
}

func TestARestartOfAnUntouchedChainKeepsItsLength(t *testing.T) {
	c := small(0)
	c.Dir = t.TempDir()
	for _, run := range []struct{ blocks, final uint64 }{{5, 5}, {0, 7}, {20, 20}} {
		c.Blocks = run.blocks
		a := open(t, c)
		if a.Final() != run.final {
			t.Errorf("asked for %d blocks, and has %d, not %d", run.blocks, a.Final(), run.final)
		}
		check(t, errors.Join(a.Mine(2), a.Close()))
	}
}

func TestATornLastLineIsDropped(t *testing.T) {
	for name, tear := range map[string]func([]byte) []byte{
		"its end":    func(text []byte) []byte { return text[:len(text)-9] },
		"its middle": func(text []byte) []byte { clear(text[len(text)-20 : len(text)-9]); return text },
	} {
		first, c := saved(t)
		editJournal(t, c, tear)
		second := open(t, c)
		if check(t, second.Mine(1)); tipHash(second) != tipHash(first) {
			t.Errorf("without %s, the tip is %d, want %d again", name, second.Tip(), first.Tip())
		}
	}
}

func TestAChainStopsWhenItsFolderIsDetached(t *testing.T) {
	_, c := saved(t)
	a := open(t, c)
	check(t, os.RemoveAll(c.Dir))
	if err := a.Mine(1); !errors.Is(err, disk.ErrDetached) {
		t.Errorf("Mine = %v", err)
	}
}

func TestAFolderThatDoesNotFitIsRefused(t *testing.T) {
	replace := func(old, with string) func(*testing.T, *Config) {
		return func(t *testing.T, c *Config) {
			editJournal(t, *c, func(text []byte) []byte { return bytes.Replace(text, []byte(old), []byte(with), 1) })
		}
	}
	for want, spoil := range map[string]func(*testing.T, *Config){
		"the chain of seed 1":  func(_ *testing.T, c *Config) { c.Seed++ },
		"block scale 0.1":      func(_ *testing.T, c *Config) { c.BlockScale = 1 },
		disk.ErrLocked.Error(): func(t *testing.T, c *Config) { open(t, *c) },
		"has version 7":        replace(`"version":1`, `"version":7`),
		"line 5 of":            replace(`"reorg":4`, `"reorg":x`),
		"cannot be rebuilt":    replace(`"reorg":4`, `"reorg":5`),
	} {
		_, c := saved(t)
		spoil(t, &c)
		if _, err := Open(t.Context(), c); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("error = %v, want one with %q", err, want)
		}
	}
}

func TestAClosedArchiveDoesNotChange(t *testing.T) {
	a, _ := saved(t)
	if tip := a.Tip(); a.Mine(1) == nil || a.Tip() != tip {
		t.Error("it mined a block that it cannot save")
	}
}

func FuzzParseJournal(f *testing.F) {
	head := journalHead{Version: versionSeedKeys}
	f.Add(appendLine(appendLine(appendLine(nil, head), event{Tip: 130, Sent: []byte{1}}), event{Tip: 131, Reorg: 2}))
	f.Fuzz(func(t *testing.T, text []byte) {
		_, events, _ := parseJournal(text, head)
		tip := uint64(Depth)
		for _, e := range events {
			if e.start() < tip {
				t.Fatalf("the chain shrinks from %d to %d", tip, e.start())
			}
			tip = e.Tip
		}
	})
}
