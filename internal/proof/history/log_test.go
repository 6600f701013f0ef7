package history_test

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"testing"

	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/history/historytest"
)

// folder is a [history.Files] that fails once its writes are used up.
type folder struct {
	files  map[string][]byte
	writes int
}

func newFolder() *folder { return &folder{map[string][]byte{}, 1000} }

func (f *folder) ReadFile(name string) ([]byte, error) {
	if data, ok := f.files[name]; ok {
		return data, nil
	}
	return nil, fs.ErrNotExist
}

func (f *folder) List() ([]string, error) { return slices.Collect(maps.Keys(f.files)), nil }
func (f *folder) Mend(string, bool) error { return nil }

func (f *folder) Remove(name string) error {
	delete(f.files, name)
	return nil
}

func (f *folder) Rename(from, to string) error {
	data, err := f.ReadFile(from)
	if err == nil {
		f.files[to] = data
		delete(f.files, from)
	}
	return err
}

func (f *folder) WriteFile(name string, data []byte) error {
	if f.writes--; f.writes < 0 {
		return errors.New("power is off")
	}
	f.files[name] = data
	return nil
}

func pull(t testing.TB, log *history.Log, feed history.Feed) {
	t.Helper()
	if err := errors.Join(log.Pull(t.Context(), feed), log.Sync()); err != nil {
		t.Fatal(err)
	}
}

// provable reports whether log proves a block to a client that has only the first root file.
func provable(log *history.Log, block uint64, stub history.Stub) bool {
	proof, _ := log.Prove(block, stub, 1)
	p, _, err := anchorAt(1).Verify(proof)
	return err == nil && p.Hash() == header(block)
}

func TestShortStubOutlivesItsEpoch(t *testing.T) {
	b, files := chain(600), newFolder()
	root := b.Root(8)
	log := history.OpenLog(root, files)
	pull(t, log, b)
	stub := must(log.Header(590)).Stub()
	if len(stub) != 32 {
		t.Fatalf("a stub in the open epoch has %d bytes", len(stub))
	}
	for size := uint64(600); size < 12*epoch; size += 300 {
		pull(t, log, grow(b, size))
		if log = history.OpenLog(root, files); log.Size() != size || !provable(log, 590, stub) {
			t.Fatalf("at size %d the reopened log has size %d, or cannot prove the block", size, log.Size())
		}
	}
	complete := must(log.Complete(590, stub))
	if !bytes.Equal(complete, historytest.Header(b, 590).Stub()) || !provable(logOf(b), 590, complete) {
		t.Error("the completed stub is wrong")
	}
	_, err := logOf(b).Check(590, stub)
	wantErr(t, "a short stub at a peer that joined later", err, history.ErrBehind)
}

func TestPeerAwayWhenItsEpochClosed(t *testing.T) {
	b := chain(600)
	away, stayed := logOf(b), logOf(b)
	stub := must(away.Header(590)).Stub()
	pull(t, stayed, grow(b, 1100))
	pull(t, stayed, grow(b, 9000))
	pull(t, away, stayed)
	_, err := away.Prove(590, stub, 1)
	if wantErr(t, "Prove", err, history.ErrBehind); !slices.Equal(away.Missing(), []uint64{1}) {
		t.Fatalf("Missing() = %v, want epoch 1", away.Missing())
	}
	wantErr(t, "Fill from a fork", away.Fill(t.Context(), fork(1000, 9000), 1), history.ErrInvalid)
	wantErr(t, "Fill from a newcomer", away.Fill(t.Context(), logOf(b), 1), history.ErrBehind)
	if err := away.Fill(t.Context(), stayed, 1); err != nil || !provable(away, 590, stub) || len(away.Missing()) > 0 {
		t.Fatalf("Fill: %v, missing %v", err, away.Missing())
	}
}

func TestCheckBetweenPeersOfDifferentSizes(t *testing.T) {
	behind, ahead := logOf(chain(600)), logOf(chain(1100))
	short, complete := must(behind.Header(590)).Stub(), must(ahead.Header(590)).Stub()
	if got := must(ahead.Check(590, short)).Stub(); !bytes.Equal(got, complete) {
		t.Error("the peer that is ahead did not complete the stub")
	}
	if got := must(behind.Check(590, complete)).Stub(); !bytes.Equal(got, short) {
		t.Error("the peer that is behind kept a path that it cannot check")
	}
	_, err := behind.Check(1000, must(ahead.Header(1000)).Stub())
	wantErr(t, "a newer block", err, history.ErrBehind)
	for _, log := range []*history.Log{behind, ahead} {
		for _, stub := range []history.Stub{short, complete} {
			_, err = log.Check(591, stub)
			wantErr(t, "another block's stub", err, history.ErrInvalid)
		}
	}
}

// spliced is a feed with a genuine checkpoint and other hashes.
type spliced struct {
	history.Feed
	genuine history.Feed
}

func (s spliced) Checkpoint(ctx context.Context) ([]byte, error) { return s.genuine.Checkpoint(ctx) }

func TestPullRefusesForgeriesAndNeverShrinks(t *testing.T) {
	log := logOf(chain(700))
	for _, block := range []uint64{800, 2000, 4500, 4999} {
		wantErr(t, "forged hashes", log.Pull(t.Context(), spliced{fork(block, 5000), chain(5000)}), history.ErrInvalid)
	}
	strangers := grow(history.NewBuilder(historytest.ChainID, historytest.Attesters(8)[4:]), 5000)
	wantErr(t, "forged checkpoint", log.Pull(t.Context(), strangers), history.ErrInvalid)
	wantErr(t, "a feed below the pin", log.Pull(t.Context(), chain(600)), history.ErrBehind)
	if log.Size() != 700 {
		t.Fatalf("size is %d", log.Size())
	}
	grown := log.Grown()
	pull(t, log, chain(5000))
	<-grown
	if pull(t, log, chain(900)); log.Anchor().Hash() != anchorAt(5000).Hash() {
		t.Error("the log is not at its newest checkpoint")
	}
}

func TestOverlappingPulls(t *testing.T) {
	log := history.NewLog(chain(1).Root(8))
	var pulls sync.WaitGroup
	for size := uint64(100); size <= 3000; size += 100 {
		pulls.Go(func() {
			if err := errors.Join(log.Pull(t.Context(), chain(size)), log.Sync()); err != nil {
				t.Error(err)
			}
		})
	}
	if pulls.Wait(); log.Anchor().Hash() != anchorAt(3000).Hash() {
		t.Errorf("the log ended at size %d", log.Size())
	}
}

func TestPowerLossDuringSync(t *testing.T) {
	for writes := range 3 {
		b, files := chain(1600), newFolder()
		root := b.Root(8)
		log := history.OpenLog(root, files)
		pull(t, log, b)
		stub := must(log.Header(1590)).Stub()
		files.writes = writes
		if err := log.Pull(t.Context(), grow(b, 2100)); err != nil || log.Sync() == nil {
			t.Fatalf("Pull gave %v, or Sync hid a failed write", err)
		}
		if !provable(history.OpenLog(root, files), 1590, stub) {
			t.Errorf("history was lost after %d writes", writes)
		}
	}
}

func TestDamagedFilesAreNeverBelieved(t *testing.T) {
	b, files := chain(600), newFolder()
	root := b.Root(8)
	log := history.OpenLog(root, files)
	pull(t, log, b)
	stub := must(log.Header(590)).Stub()
	pull(t, log, grow(b, 1100))
	pull(t, log, grow(b, 2100))
	for name, data := range files.files {
		for i := 0; i < len(data); i += 1 + len(data)/40 {
			damaged := &folder{maps.Clone(files.files), 1000}
			damaged.files[name] = bytes.Clone(data)
			damaged.files[name][i] ^= 4
			log := history.OpenLog(root, damaged)
			if _, err := log.Prove(590, stub, 1); !errors.Is(err, history.ErrBehind) && !provable(log, 590, stub) {
				t.Fatalf("byte %d of %s: a false proof", i, name)
			}
			pull(t, log, b)
			if err := log.Fill(t.Context(), b, 1); err != nil || !provable(log, 590, stub) {
				t.Fatalf("byte %d of %s: the log did not recover: %v", i, name, err)
			}
		}
	}
}

func FuzzFiles(f *testing.F) {
	b, files := chain(1100), newFolder()
	root := chain(1).Root(8)
	pull(f, history.OpenLog(root, files), b)
	f.Add(files.files["history.tip"], files.files["history.roots"])
	f.Fuzz(func(t *testing.T, tip, roots []byte) {
		log := history.OpenLog(root, &folder{files: map[string][]byte{"history.tip": tip, "history.roots": roots}})
		if log.Size() != 0 && log.Anchor().Hash() != b.Root(8).Anchor().Hash() {
			t.Fatal("loaded a false history")
		}
	})
}
