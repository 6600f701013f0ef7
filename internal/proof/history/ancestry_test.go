package history_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/larchain/tracewell/internal/lab/longtest"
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

// With no attesters, nothing vouches for the checkpoint of a file. Its maker puts one false header among true ones.
func TestTrueHeadersVouchForNoFalseOneOfTheirCheckpoint(t *testing.T) {
	longtest.Skip(t)
	chainOf := func(size, falseAt uint64) *history.Builder {
		b := historytest.NewBuilder()
		for n := range size {
			header := [32]byte{byte(n)}
			if n == falseAt {
				header[1] = 1
			}
			b.Append(header)
		}
		return b
	}
	const largest, none = 13, 99
	for pinned := uint64(1); pinned <= largest; pinned++ {
		truth := chainOf(pinned, none)
		root := truth.Root(1).PinOnly()
		log := historytest.NewLog(truth.Root(1), truth)
		links := map[string]func(*history.Unlinked) (history.Proven, error){
			"none":  nil,
			"match": func(u *history.Unlinked) (history.Proven, error) { return u.Match(truth.Header(u.Block())) },
			"join":  func(u *history.Unlinked) (history.Proven, error) { return u.Join(truth.Header(u.Neighbour())) },
			"link": func(u *history.Unlinked) (history.Proven, error) {
				link, err := log.ProveLink(u.Gap())
				if err != nil {
					t.Fatal(err)
				}
				return u.VerifyLink(link)
			},
		}
		for size := uint64(1); size <= largest; size++ {
			honest := chainOf(size, none)
			for falseAt := range size {
				forged := chainOf(size, falseAt)
				for other := range size {
					for name, link := range links {
						if root.Anchor().VerifyAll([]history.Proven{forged.Header(other), forged.Header(falseAt)}, link) == nil {
							t.Fatalf("pin %d, link %s: a false block %d of %d passes beside block %d", pinned, name, falseAt, size, other)
						}
						err := root.Anchor().VerifyAll([]history.Proven{honest.Header(other), honest.Header(falseAt)}, link)
						if link != nil && max(other, falseAt) < pinned && err != nil {
							t.Fatalf("pin %d, link %s: the true blocks %d and %d of %d: %v", pinned, name, falseAt, other, size, err)
						}
					}
				}
			}
		}
	}
}
