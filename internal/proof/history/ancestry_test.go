package history_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/history/historytest"
)

func TestAnAncestryProofShowsOnlyTheTrueEarlierHeader(t *testing.T) {
	headers := make([][32]byte, 2*history.EpochSize+77)
	for i := range headers {
		binary.BigEndian.PutUint64(headers[i][:], uint64(i))
	}
	b := historytest.NewBuilder(headers...)
	log, random := historytest.NewLog(b.Root(1), b), rand.New(rand.NewPCG(1, 2))
	for range 60 {
		later := 1 + random.Uint64N(b.Size()-1)
		block := later - 1 - random.Uint64N(min(later, 1<<random.IntN(16)))
		proof, err := log.ProveAncestry(block, b.Header(block).Stub(), later)
		if err != nil || len(proof) != history.AncestrySize(block, later) {
			t.Fatalf("block %d before %d: %d bytes, %v", block, later, len(proof), err)
		}
		p := b.Header(later)
		if err := p.VerifyAncestry(block, headers[block], proof); err != nil {
			t.Fatal(err)
		}
		for name, err := range map[string]error{
			"another hash":   p.VerifyAncestry(block, headers[later], proof),
			"another block":  p.VerifyAncestry(block^1, headers[block], proof),
			"a spare hash":   p.VerifyAncestry(block, headers[block], append(bytes.Clone(proof), headers[0][:]...)),
			"the same block": p.VerifyAncestry(later, headers[later], nil),
			"no header":      history.Proven{}.VerifyAncestry(block, headers[block], proof),
		} {
			if !errors.Is(err, history.ErrInvalid) {
				t.Errorf("block %d before %d, with %s: %v", block, later, name, err)
			}
		}
	}
}
