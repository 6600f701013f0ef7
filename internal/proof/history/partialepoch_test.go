package history_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/history/historytest"
)

func shortStub(block uint64) history.Stub { return new(header(block))[:] }

// ask reads a header as a client does: with its newest checkpoint, and then with each fallback.
func ask(log *history.Log, block uint64, stub history.Stub, pin, newest history.Anchor) (p history.Proven, known uint64, err error) {
	for known = newest.Size(); ; {
		proof, err := log.Prove(block, stub, known)
		if err == nil {
			p, _, err = newest.VerifyAt(pin, known, proof)
			return p, known, err
		}
		var more bool
		if known, more = newest.Fallback(pin, known); !more || !errors.Is(err, history.ErrBehind) {
			return p, known, err
		}
	}
}

func TestAFolderProvesItsBlocksWhateverTheSizes(t *testing.T) {
	sizes := []uint64{1, 41, epoch, 700, 2*epoch + 1, 1300, 9*epoch + 300}
	chains, anchors := map[uint64]*history.Builder{}, map[uint64]history.Anchor{}
	for _, size := range sizes {
		chains[size] = chain(size)
		anchors[size] = chains[size].Root(8).Anchor()
	}
	keeper := keeperOf(chains[sizes[len(sizes)-1]])
	for i, left := range sizes {
		for j, back := range sizes[i:] {
			files := newFolder()
			pull(t, history.OpenLog(chains[1].Root(8), files), chains[left])
			// It returns with the newest root file, and finds peers at some size. Then it restarts.
			root := chains[sizes[len(sizes)-1-j%2]].Root(8)
			log := history.OpenLog(root, files)
			if err := errors.Join(log.Follow(t.Context(), logOf(chains[back])), log.Maintain()); err != nil {
				t.Fatal(err)
			}
			log = history.OpenLog(root, files)
			wantProofs := func(linked bool) {
				for k, pin := range sizes {
					for _, newest := range sizes[k:] {
						for _, block := range []uint64{(left - 1) / epoch * epoch, left - 1} {
							p, _, err := ask(log, block, shortStub(block), anchors[pin], anchors[newest])
							if short, ok := errors.AsType[*history.Unlinked](err); ok && !linked && pin > left {
								p, err = short.VerifyLink(must(keeper.ProveLink(short.Gap())))
							} else if err == nil {
								p, err = anchors[pin].VerifyPortable(p.Portable())
							}
							if err != nil || p.Number() != block || p.Hash() != header(block) {
								t.Fatalf("block %d of a holder at %d and then %d, for a client at %d and then %d: %v", block, left, back, pin, newest, err)
							}
						}
					}
				}
			}
			// Only a pin that is newer than the holder may need a link. Once the holder has fetched what it misses, none does.
			wantProofs(false)
			pull(t, log, chains[sizes[len(sizes)-1]])
			for _, index := range log.Missing() {
				must(0, log.Fill(t.Context(), keeper, index))
			}
			wantProofs(true)
		}
	}
}

func TestAFallbackBelievesNoMoreThanANewClientOrEvidence(t *testing.T) {
	pin, newest := anchorAt(600), anchorAt(5000)
	if _, known, err := ask(logOf(chain(700)), 590, shortStub(590), pin, newest); err != nil || known != pin.Size() {
		t.Errorf("a holder that has reached the pin was asked with size %d: %v", known, err)
	}
	strangers := grow(history.NewBuilder(historytest.ChainID, historytest.Attesters(8)[4:]), 595)
	unsigned := slices.Concat([]byte{3, 0, 1, 0}, shortStub(0))
	for name, c := range map[string]struct {
		known uint64
		proof []byte
		want  error
	}{
		"a fork, at the pin":            {600, prove(fork(589, 700), 590, 600), history.ErrInvalid},
		"a fork, past the pin":          {600, prove(fork(589, 700), 650, 600), history.ErrConflict},
		"a fork that meets the pin":     {0, prove(fork(3, 595), 590, 0), history.ErrConflict},
		"a fork that meets the newest":  {600, prove(fork(4000, 4500), 650, 600), history.ErrConflict},
		"strangers' signatures":         {0, prove(strangers, 590, 0), history.ErrInvalid},
		"no signatures":                 {0, unsigned, history.ErrInvalid},
		"a path in place of signatures": {0, prove(chain(700), 590, 600), history.ErrInvalid},
	} {
		_, _, err := newest.VerifyAt(pin, c.known, c.proof)
		wantErr(t, name, err, c.want)
	}
	for _, known := range []uint64{0, 600} {
		for i, bad := range mutations(prove(chain(700), 650, known)) {
			_, _, err := newest.VerifyAt(pin, known, bad)
			wantErr(t, fmt.Sprint("mutation ", i), err, history.ErrInvalid)
		}
		if _, next, err := newest.VerifyAt(pin, known, prove(chain(9000), 8000, known)); err != nil || next.Size() != newest.Size() {
			t.Errorf("a proof that does not extend the newest checkpoint moved it to %d: %v", next.Size(), err)
		}
	}
	alone := pinOnly(600).Anchor()
	if _, more := alone.Fallback(alone, alone.Size()); more {
		t.Error("a root file with no attesters falls back on signatures")
	}
}

func TestAPartialEpochIsTakenOnlyIfItIsSignedAndFits(t *testing.T) {
	partialEpoch := func(b *history.Builder) []byte { return must(logOf(b).PartialEpoch(1, 0)) }
	log := logOf(chain(9000))
	wantErr(t, "a fork", log.Adopt(1, partialEpoch(fork(3, 600))), history.ErrConflict)
	wantErr(t, "another epoch", log.Adopt(2, partialEpoch(chain(600))), history.ErrInvalid)
	wantErr(t, "strangers", log.Adopt(1, partialEpoch(grow(history.NewBuilder(historytest.ChainID, historytest.Attesters(8)[4:]), 600))), history.ErrInvalid)
	for i, bad := range mutations(partialEpoch(chain(520))) {
		wantErr(t, fmt.Sprint("mutation ", i), log.Adopt(1, bad), history.ErrInvalid)
	}
	for _, size := range []uint64{520, 600, 550} {
		if err := errors.Join(log.Adopt(1, partialEpoch(chain(size))), log.Maintain()); err != nil {
			t.Fatal(err)
		}
	}
	if _, _, err := ask(log, 599, shortStub(599), anchorAt(1), log.Anchor()); err != nil {
		t.Errorf("the last block of the longest remnant: %v", err)
	}
	_, err := log.Check(600, shortStub(600))
	wantErr(t, "the block after it", err, history.ErrBehind)
	_, err = log.Check(590, shortStub(591))
	wantErr(t, "another block's stub", err, history.ErrInvalid)
}

func TestAFolderOfAnotherHistoryProvesNothingAndStaysAsItWas(t *testing.T) {
	// The two differ where the start shows it, where the first pull does, and only in an epoch that must be fetched.
	for _, size := range []uint64{595, 600, 900, 9000} {
		files, b, other := newFolder(), chain(size), fork(590, 600)
		pull(t, history.OpenLog(chain(1).Root(8), files), other)
		before := maps.Clone(files.files)
		log := history.OpenLog(b.Root(8), files)
		if size <= 600 {
			wantErr(t, "at the start", log.Fault(), history.ErrForeign)
		}
		_, _, _ = log.Pull(t.Context(), b), log.Fill(t.Context(), b, 1), log.Maintain()
		wantErr(t, "Sync", log.Sync(), history.ErrForeign)
		_, err := log.Prove(580, shortStub(580), 0)
		wantErr(t, "Prove", err, history.ErrBehind)
		if !bytes.Equal(files.files["history.tip"], before["history.tip"]) {
			t.Errorf("a pin of %d has changed the tip", size)
		}
		if _, _, err := ask(history.OpenLog(other.Root(8), files), 580, shortStub(580), anchorAt(1), anchorAt(1)); err != nil {
			t.Errorf("with its own root file again, after a pin of %d: %v", size, err)
		}
	}
}

func TestNoBlockThatContradictsThePinPassesUnderANewerCheckpoint(t *testing.T) {
	for _, size := range []uint64{11, 700} {
		pin, other := anchorAt(size), fork(size-1, 9000)
		newest := must(pin.Advance(must(logOf(other).ProveNewest(size))))
		if newest.Spans(pin) || !anchorAt(size+epoch).Spans(pin) {
			t.Errorf("Spans is wrong for a pin of %d", size)
		}
		_, _, err := newest.VerifyAt(pin, newest.Size(), prove(other, size-1, newest.Size()))
		wantErr(t, "the block that differs", err, history.ErrConflict)
		for _, block := range []uint64{0, size - 2, size - 1, size, 8999} {
			if _, _, err := anchorAt(9000).VerifyAt(pin, 9000, prove(chain(9000), block, 9000)); err != nil {
				t.Errorf("block %d of the pin's own history: %v", block, err)
			}
		}
	}
}
