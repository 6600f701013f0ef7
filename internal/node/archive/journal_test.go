package archive

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/history/historytest"
	"github.com/larchain/tracewell/internal/storage/disk"
)

var attesterKey = historytest.Attesters(1)[0]

// inFolder returns the configuration of a chain that is saved. Its one attester signs when it opens.
func inFolder(t *testing.T, blocks uint64) Config {
	c := small(blocks)
	c.Dir, c.Attesters = t.TempDir(), []ed25519.PublicKey{attesterKey.Public().(ed25519.PublicKey)}
	return c
}

func vote(t testing.TB, a *Archive) {
	t.Helper()
	var frontier history.Frontier
	for _, hash := range a.headerHashes(0, a.Final()+1) {
		frontier, _ = frontier.Extend(a.id, hash)
	}
	ended, cancel := context.WithCancel(t.Context())
	cancel() // so the vote waits for nothing
	_, err := a.Cast(ended, frontier.Sign(a.id, attesterKey))
	check(t, err)
	check(t, a.AwaitQuorum(t.Context()))
}

// saved returns a closed archive that has grown, taken transactions and been reorganised, and its configuration.
func saved(t *testing.T) (*Archive, Config) {
	t.Helper()
	c := inFolder(t, 5)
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
	c := inFolder(t, 0)
	for _, run := range []struct{ blocks, final uint64 }{{5, 5}, {0, 7}, {20, 20}} {
		c.Blocks = run.blocks
		a := open(t, c)
		if a.Final() != run.final {
			t.Errorf("asked for %d blocks, and has %d, not %d", run.blocks, a.Final(), run.final)
		}
		check(t, errors.Join(a.Mine(2), a.Close()))
	}
}

// tears are what a crash leaves of a line that was being written, and what damage leaves of one that was synced.
var tears = map[string]func([]byte) []byte{
	"its end":    func(text []byte) []byte { return text[:len(text)-9] },
	"its middle": func(text []byte) []byte { clear(text[len(text)-20 : len(text)-9]); return text },
}

func TestATornLastLineIsDropped(t *testing.T) {
	for name, tear := range tears {
		first, c := saved(t)
		editJournal(t, c, func(text []byte) []byte { return tear(appendLine(text, event{Tip: first.Tip() + 1})) })
		if second := open(t, c); tipHash(second) != tipHash(first) {
			t.Errorf("without %s, the tip is %d, want %d again", name, second.Tip(), first.Tip())
		}
	}
}

func TestNoSyncedByteIsLostUnnoticed(t *testing.T) {
	_, c := saved(t)
	whole, err := os.ReadFile(filepath.Join(c.Dir, journalFile))
	check(t, err)
	changed := bytes.LastIndex(whole, []byte(`"sent"`))
	for end := range whole {
		for _, text := range [][]byte{whole[:end], append(whole[:end:end], make([]byte, len(whole)-end)...)} {
			j := journal{head: journalHead{chainName: chainName{c.Seed, c.BlockScale, c.StateScale}}}
			if len(text) == end && end > changed && text[end-1] == '\n' {
				check(t, j.parse(text)) // it lacks only growth, as a copy may
			} else if err := j.parse(text); err == nil || !strings.Contains(err.Error(), "damaged") {
				t.Fatalf("with %d bytes of %d, the error is %v", end, len(whole), err)
			}
		}
	}
	editJournal(t, c, tears["its middle"])
	before, _ := os.ReadFile(filepath.Join(c.Dir, journalFile))
	_, err = Open(t.Context(), c)
	if after, _ := os.ReadFile(filepath.Join(c.Dir, journalFile)); err == nil || !bytes.Equal(before, after) {
		t.Errorf("Open gives %v, and must leave the damaged file as it is", err)
	}
}

// tar notes a file's length, and reads it later.
func TestACopyWhoseHeadIsLaterThanItsEndOpens(t *testing.T) {
	first, c := saved(t)
	live := c.Dir
	c.Dir = t.TempDir()
	check(t, os.CopyFS(c.Dir, os.DirFS(live)))
	editJournal(t, c, func(text []byte) []byte { return text[:bytes.LastIndexByte(text[:len(text)-1], '\n')+1] })
	second := open(t, c)
	if check(t, second.Mine(1)); tipHash(second) != tipHash(first) {
		t.Errorf("the tip is %d, want %d again", second.Tip(), first.Tip())
	}
}

func TestACopyOfARunningNodeMayLackAChangeUntilThatIsFinal(t *testing.T) {
	for untilFinal, change := range map[int]func(*Archive){
		Depth:     func(a *Archive) { pay(t, a, 0, larchain.Address{1}) },
		Depth - 9: func(a *Archive) { check(t, a.Reorg(10)) },
	} {
		c := inFolder(t, 1)
		a, path := open(t, c), filepath.Join(c.Dir, journalFile)
		noted := len(must(os.ReadFile(path)))
		parseCopy := func() error { return (&journal{head: a.journal.head}).parse(must(os.ReadFile(path))[:noted]) }
		change(a)
		check(t, errors.Join(a.Mine(untilFinal-1), parseCopy(), a.Mine(1)))
		if parseCopy() == nil {
			t.Error("a copy opens without a final change that its head counts")
		}
	}
}

// released takes out of a journal what the releases did not write.
func released(text []byte) []byte {
	return regexp.MustCompile(`,"(synced|growth)":\d+|,"keep":true| +`).ReplaceAll(text, nil)
}

func TestAReleasedJournalOpensEvenIfItIsTorn(t *testing.T) {
	for _, tear := range []string{"", `{"tip":`} {
		first, c := saved(t)
		editJournal(t, c, func(text []byte) []byte { return append(released(text), tear...) })
		if second := open(t, c); tipHash(second) != tipHash(first) {
			t.Errorf("with %q at its end, the tip is %d, and was %d", tear, second.Tip(), first.Tip())
		}
	}
}

// fill mines a block with as many transfers as it has room for, and then one with another of that sender's.
func fill(t *testing.T, a *Archive) (last larchain.Hash) {
	t.Helper()
	a.pending = a.ledger.Next()
	txs := make([]*larchain.Transaction, larchain.MaxTransactions-len(a.pending)+1)
	for i := range txs {
		txs[i] = &larchain.Transaction{From: a.funded[0], To: &a.funded[1], Nonce: uint64(i), Gas: 21_000}
	}
	check(t, a.Send(txs[:len(txs)-1]...))
	check(t, a.Send(txs[len(txs)-1]))
	return txs[len(txs)-1].Hash()
}

func TestAReorgOverAFullBlockKeepsEveryTransaction(t *testing.T) {
	c := inFolder(t, 2)
	a := open(t, c)
	last, before := fill(t, a), tipHash(a)
	check(t, errors.Join(a.Reorg(3), a.Close()))
	if _, err := open(t, c).Locate(t.Context(), last); err != nil || tipHash(a) == before {
		t.Errorf("after the reorg the sender's last transaction gives %v; the tip is %v, and was %v", err, tipHash(a), before)
	}
}

func TestAReleasedReorgOverAFullBlockIsRebuiltAsItWas(t *testing.T) {
	c := inFolder(t, 2)
	a := open(t, c)
	fill(t, a)
	check(t, errors.Join(a.change(func() (event, error) { return event{Reorg: 3}, a.reorg(3, false) }), a.Close()))
	if editJournal(t, c, released); tipHash(open(t, c)) != tipHash(a) {
		t.Error("it has another tip")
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

func TestAChainCarriesOnOnceItCanBeSaved(t *testing.T) {
	_, c := saved(t)
	a, away := open(t, c), filepath.Join(t.TempDir(), "away")
	check(t, os.Rename(c.Dir, away))
	final, tip := a.Final(), a.Tip()
	if a.Mine(1) == nil || a.Mine(2) == nil || a.Final() != final || a.Tip() > tip+1 {
		t.Fatalf("with its folder away, the chain went from %d to %d, and signed up to %d", tip, a.Tip(), a.Final())
	}
	check(t, os.Rename(away, c.Dir))
	pay(t, a, 2, larchain.Address{3})
	if check(t, a.Close()); tipHash(open(t, c)) != tipHash(a) || a.Final() != final+2 {
		t.Errorf("a restart has another tip, or the final block is %d, and was %d", a.Final(), final)
	}
}

func TestAnIdleChainSettlesOnceItCanBeSaved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := inFolder(t, 1)
		a, away := open(t, c), filepath.Join(t.TempDir(), "away")
		check(t, os.Rename(c.Dir, away))
		_ = a.Mine(1)
		time.Sleep(time.Minute)
		during := a.Final()
		check(t, os.Rename(away, c.Dir))
		if time.Sleep(5 * time.Second); during != 1 || a.Final() != 2 {
			t.Errorf("the final block is %d while the folder is away, and then %d", during, a.Final())
		}
	})
}

func TestRetiredKeyFilesNeitherStopANodeNorAreMoved(t *testing.T) {
	first, c := saved(t)
	check(t, os.WriteFile(filepath.Join(c.Dir, keyFile(0)), MarshalKey(randomKeys()[0]), 0o600))
	a := open(t, c)
	err := HandOverKeys(a.journal.dir, func(int, ed25519.PrivateKey) error { return nil })
	if tipHash(a) != tipHash(first) || !errors.Is(err, ErrNoKeys) {
		t.Errorf("the tip is %d, and a move gives %v", a.Tip(), err)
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
		"has version 7":        replace(`"version":3`, `"version":7`),
		"line 1 of":            replace(`"version":3`, `"version":4`),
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
		j := journal{head: head}
		_ = j.parse(text)
		tip := uint64(Depth)
		for _, e := range j.events {
			if e.start() < tip {
				t.Fatalf("the chain shrinks from %d to %d", tip, e.start())
			}
			tip = e.Tip
		}
	})
}
