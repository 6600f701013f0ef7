package history_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/history/historytest"
)

const epoch = history.EpochSize

func header(block uint64) [32]byte { return sha256.Sum256(binary.AppendUvarint(nil, block)) }

func grow(b *history.Builder, size uint64) *history.Builder {
	for n := b.Size(); n < size; n++ {
		b.Append(header(n))
	}
	return b
}

func chain(size uint64) *history.Builder { return grow(historytest.NewBuilder(), size) }

// fork returns a history, signed by the same attesters, that differs in one block.
func fork(block, size uint64) *history.Builder {
	b := chain(block)
	b.Append([32]byte{0xf0})
	return grow(b, size)
}

func logOf(b *history.Builder) *history.Log { return historytest.NewLog(b.Root(8), b) }
func anchorAt(size uint64) history.Anchor   { return chain(size).Root(8).Anchor() }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func wantErr(t *testing.T, what string, got, want error) {
	t.Helper()
	if !errors.Is(got, want) {
		t.Errorf("%s: error is %v, want %v", what, got, want)
	}
}

func prove(b *history.Builder, block, known uint64) []byte {
	return must(logOf(b).Prove(block, historytest.Header(b, block).Stub(), known))
}

// pinOnly returns a root file for size blocks that names no attesters.
func pinOnly(size uint64) *history.Root {
	return grow(history.NewBuilder(historytest.ChainID, nil), size).Root(8)
}

func TestRootIsTheRFC6962TreeHash(t *testing.T) {
	var stored []tlog.Hash
	reader := tlog.HashReaderFunc(func(indexes []int64) (hashes []tlog.Hash, _ error) {
		for _, i := range indexes {
			hashes = append(hashes, stored[i])
		}
		return hashes, nil
	})
	b := history.NewBuilder(1, nil)
	for n := range int64(3*epoch + 2) {
		h := header(uint64(n))
		b.Append(h)
		stored = append(stored, must(tlog.StoredHashes(n, h[:], reader))...)
		if b.Root(8).Anchor().Hash() != must(tlog.TreeHash(n+1, reader)) {
			t.Fatalf("roots differ at size %d", n+1)
		}
	}
}

// Whatever the two sizes, an honest peer gives a valid proof or says that it is behind.
func TestHonestPeerNeverLooksLikeALiar(t *testing.T) {
	sizes := []uint64{1, 2, 3, 255, epoch - 1, epoch, epoch + 1, 700, 2*epoch - 1, 2 * epoch, 2*epoch + 1, 3*epoch + 77, 4 * epoch, 9*epoch + 300}
	anchors := map[uint64]history.Anchor{}
	for _, size := range sizes {
		anchors[size] = anchorAt(size)
	}
	keeper := keeperOf(chain(sizes[len(sizes)-1]))
	for _, size := range sizes {
		b := chain(size)
		log := logOf(b)
		for _, block := range slices.Concat([]uint64{0}, sizes, []uint64{size / 2, size - 1}) {
			if block >= size {
				continue
			}
			stub := historytest.Header(b, block).Stub()
			for known, a := range anchors {
				name := fmt.Sprintf("block %d, peer at %d, asker at %d", block, size, known)
				proof, err := log.Prove(block, stub, known)
				if known > size && errors.Is(err, history.ErrBehind) {
					continue
				}
				p, next, verifyErr := a.Verify(proof)
				if err != nil || verifyErr != nil || p.Number() != block || p.Hash() != header(block) {
					t.Fatalf("%s: %v, %v", name, err, verifyErr)
				}
				if next.Size() < known || next.Size() <= block || next.Hash() != anchors[next.Size()].Hash() {
					t.Fatalf("%s: anchor moved to %d", name, next.Size())
				}
				for _, other := range []uint64{1, 700, 9*epoch + 300} {
					q, err := anchors[other].VerifyPortable(p.Portable())
					if short, ok := errors.AsType[*history.Unlinked](err); ok && other > next.Size() {
						q, err = short.VerifyLink(must(keeper.ProveLink(short.Gap())))
					}
					if err != nil || q.Hash() != p.Hash() || q.Number() != block {
						t.Fatalf("%s: portable proof under size %d: %v", name, other, err)
					}
				}
			}
		}
		for known, a := range anchors {
			proof, err := log.ProveNewest(known)
			if known > size {
				wantErr(t, "ProveNewest", err, history.ErrBehind)
			} else if next, err := a.Advance(proof); err != nil || next.Size() != size {
				t.Fatalf("advancing from %d to %d: %v", known, size, err)
			}
		}
	}
}

func TestPeerALittleBehindProvesOldBlocks(t *testing.T) {
	if _, _, err := anchorAt(1505).Verify(prove(chain(1500), 900, 1505)); err != nil {
		t.Fatal(err)
	}
}

// mutations yields the proof with each byte changed, cut at each length, and with surplus.
func mutations(proof []byte) (all [][]byte) {
	for i := range proof {
		for _, bit := range []byte{1, 0x80} {
			changed := bytes.Clone(proof)
			changed[i] ^= bit
			all = append(all, changed)
		}
		all = append(all, proof[:i])
	}
	return append(all, append(bytes.Clone(proof), 0), append(bytes.Clone(proof), make([]byte, 32)...))
}

func TestEveryByteOfAProofCounts(t *testing.T) {
	b := chain(3*epoch + 77)
	for _, c := range []struct{ block, known uint64 }{{5, 700}, {699, 700}, {1200, 700}, {1600, 1300}, {1612, 1}} {
		a := anchorAt(c.known)
		for i, bad := range mutations(prove(b, c.block, c.known)) {
			if _, next, err := a.Verify(bad); !errors.Is(err, history.ErrInvalid) || next.Size() != c.known {
				t.Fatalf("%+v, mutation %d: %v", c, i, err)
			}
		}
	}
	a := anchorAt(1300)
	for _, bad := range mutations(must(logOf(b).ProveNewest(1300))) {
		_, err := a.Advance(bad)
		wantErr(t, "Advance", err, history.ErrInvalid)
	}
	for _, bad := range mutations(historytest.Header(b, 600).Portable()) {
		if _, err := a.VerifyPortable(bad); err == nil {
			t.Fatal("a changed portable proof passed")
		}
	}
	log := logOf(b)
	for _, bad := range mutations(historytest.Header(b, 1100).Stub()) {
		if len(bad) != 32 {
			_, err := log.Prove(1100, bad, 1)
			wantErr(t, "Prove with a damaged stub", err, history.ErrInvalid)
		}
	}
}

func TestInnerNodeIsNotAHeader(t *testing.T) {
	h0, h1 := header(0), header(1)
	inner := tlog.NodeHash(tlog.RecordHash(h0[:]), tlog.RecordHash(h1[:]))
	_, _, err := anchorAt(2).Verify(append([]byte{1, 0}, inner[:]...))
	wantErr(t, "Verify", err, history.ErrInvalid)
}

func TestCheckpointsThatMustNotAdvanceARoot(t *testing.T) {
	a := anchorAt(2)
	// form, size, signers, three signatures, and the peaks of blocks 0-1 and 2
	good := must(logOf(chain(3)).ProveNewest(2))
	signatures, peaks := good[3:3+3*64], good[3+3*64:]
	with := func(size uint64, signers byte, signatures ...[]byte) []byte {
		return slices.Concat(binary.AppendUvarint([]byte{2}, size), []byte{signers}, slices.Concat(signatures...), peaks)
	}
	if _, err := a.Advance(with(3, 0b111, signatures)); err != nil {
		t.Fatal(err)
	}
	for name, proof := range map[string][]byte{
		"empty":                         nil,
		"unsigned consistent extension": with(3, 0),
		"one signer too few":            with(3, 0b11, signatures[:128]),
		"repeated signer":               with(3, 0b111, signatures[:128], signatures[:64]),
		"signer who is no attester":     with(3, 0b10111, signatures, signatures[:64]),
		"same root under another size":  with(6, 0b111, signatures),
		"size zero":                     with(0, 0b111, signatures),
		"enormous size":                 with(1<<63+1, 0b111, signatures),
		"rollback":                      anchorAt(1).Marshal(),
		"another chain":                 grow(history.NewBuilder(7, historytest.Attesters(4)), 3).Root(8).Anchor().Marshal(),
		"strangers' signatures":         grow(history.NewBuilder(historytest.ChainID, historytest.Attesters(8)[4:]), 3).Root(8).Anchor().Marshal(),
		"header proof for a checkpoint": prove(chain(3), 2, 2),
	} {
		next, err := a.Advance(proof)
		if wantErr(t, name, err, history.ErrInvalid); next.Size() != 2 {
			t.Errorf("%s: the anchor moved", name)
		}
	}
}

func TestConflictingCheckpoints(t *testing.T) {
	for _, c := range []struct{ at, known, size uint64 }{{699, 700, 700}, {699, 700, 900}, {699, 700, 1400}, {3, 700, 9000}} {
		a, other := anchorAt(c.known), fork(c.at, c.size)
		_, err := a.Advance(must(logOf(other).ProveNewest(c.known)))
		wantErr(t, fmt.Sprintf("Advance %+v", c), err, history.ErrConflict)
		if c.size > c.known {
			_, _, err = a.Verify(prove(other, c.size-1, c.known))
			wantErr(t, fmt.Sprintf("Verify %+v", c), err, history.ErrConflict)
		}
		wantErr(t, fmt.Sprintf("Pull %+v", c), logOf(chain(c.known)).Pull(context.Background(), other), history.ErrConflict)
	}
	a, other := anchorAt(700), fork(3, 900)
	_, err := a.Newer(other.Root(8).Anchor())
	wantErr(t, "Newer", err, history.ErrConflict)
	_, err = a.VerifyPortable(historytest.Header(other, 800).Portable())
	wantErr(t, "VerifyPortable", err, history.ErrConflict)
}

func TestRestoreNeverShrinksOrTrusts(t *testing.T) {
	a := anchorAt(700)
	for saved, want := range map[uint64]uint64{5: 700, 700: 700, 5000: 5000} {
		if got := must(a.Restore(anchorAt(saved).Marshal())).Size(); got != want {
			t.Errorf("restoring size %d gave %d, want %d", saved, got, want)
		}
	}
	_, err := a.Restore(pinOnly(5000).Anchor().Marshal())
	wantErr(t, "unsigned", err, history.ErrInvalid)
}

func TestRootWithoutAttestersTrustsItsPinAlone(t *testing.T) {
	root, b := pinOnly(700), chain(5000)
	a := root.Anchor()
	p, _, err := a.Verify(prove(b, 699, 700))
	if err != nil {
		t.Fatal(err)
	}
	_, _, err = a.Verify(prove(b, 700, 700))
	wantErr(t, "a block past the pin", err, history.ErrBeyondPin)
	must(a.VerifyPortable(p.Portable()))
	must(a.VerifyPortable(historytest.Header(b, 600).Portable()))
	_, err = a.VerifyPortable(historytest.Header(b, 800).Portable())
	wantErr(t, "evidence past the pin", err, history.ErrBeyondPin)
	_, err = a.VerifyPortable(historytest.Header(fork(600, 5000), 600).Portable())
	wantErr(t, "evidence from a fork", err, history.ErrInvalid)

	log := historytest.NewLog(root, b)
	_, err = log.Prove(699, p.Stub(), 1)
	if wantErr(t, "proving without signatures", err, history.ErrBehind); log.Size() != 700 {
		t.Errorf("the log has size %d, want the pin's", log.Size())
	}
}

func TestOneHeaderShowsWhetherAPinIsTheStartOfAnother(t *testing.T) {
	for size := uint64(1); size <= 24; size++ {
		b := chain(size)
		for start := uint64(1); start <= size; start++ {
			last, _, err := anchorAt(size).Verify(prove(b, start-1, size))
			if err != nil || !anchorAt(start).EndsIn(last) || anchorAt(start+1).EndsIn(last) {
				t.Fatalf("%d blocks of %d: %v", start, size, err)
			}
			for _, block := range []uint64{0, start / 2, start - 1} {
				if fork(block, start).Root(8).Anchor().EndsIn(last) {
					t.Fatalf("%d blocks with another block %d pass for the start of %d", start, block, size)
				}
			}
		}
	}
}

func FuzzProof(f *testing.F) {
	b, a := chain(1600), anchorAt(700)
	f.Add(prove(b, 5, 700))
	f.Add(prove(b, 1500, 700))
	f.Add(must(logOf(b).ProveNewest(700)))
	f.Add(historytest.Header(b, 9).Portable())
	f.Add([]byte(historytest.Header(b, 9).Stub()))
	log := logOf(b)
	f.Fuzz(func(t *testing.T, proof []byte) {
		genuine := func(p history.Proven, err error) {
			if err == nil && p.Hash() != header(p.Number()) {
				t.Fatalf("proved a false header for block %d", p.Number())
			}
		}
		p, _, err := a.Verify(proof)
		genuine(p, err)
		genuine(a.VerifyPortable(proof))
		genuine(log.Check(9, proof))
		for _, advance := range []func([]byte) (history.Anchor, error){a.Advance, a.Restore} {
			if next, _ := advance(proof); next.Hash() != a.Hash() && next.Hash() != log.Anchor().Hash() {
				t.Fatal("advanced to a false checkpoint")
			}
		}
	})
}

func BenchmarkProof(b *testing.B) {
	const size, block = 2_000_001, 1_000_000
	builder := chain(size)
	log, stub := logOf(builder), historytest.Header(builder, block).Stub()
	for name, a := range map[string]history.Anchor{"warm": log.Anchor(), "advancing": anchorAt(123_456)} {
		proof := must(log.Prove(block, stub, a.Size()))
		b.Run(name+"/prove", func(b *testing.B) {
			for b.Loop() {
				must(log.Prove(block, stub, a.Size()))
			}
			b.ReportMetric(float64(len(proof)), "bytes")
		})
		b.Run(name+"/verify", func(b *testing.B) {
			for b.Loop() {
				if _, _, err := a.Verify(proof); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
