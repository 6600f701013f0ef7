package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/klauspost/compress/zstd"

	"github.com/larchain/tracewell/internal/proof/item"
)

// peakRate is the traces that the whole network is asked for in a second.
const peakRate = 2000

func (c codeSet) packedSize(parts []item.Part) (n int) {
	for _, blob := range blobsOf(parts) {
		n += len(c[blob.Hash()].packed)
	}
	return n
}

func (c codeSet) totals() (raw, packed int) {
	for _, k := range c {
		raw, packed = raw+len(k.blob.Bytes()), packed+len(k.packed)
	}
	return raw, packed
}

func reportCode(samples []sample, code codeSet) {
	var inlined, inlinedPacked, best int
	for _, s := range samples {
		for _, blob := range blobsOf(s.bundle.Parts) {
			inlined += len(blob.Bytes())
		}
		inlinedPacked += code.packedSize(s.bundle.Parts)
	}
	strongest := must(zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBestCompression), zstd.WithEncoderCRC(false)))
	for _, k := range code {
		best += len(strongest.EncodeAll(k.blob.Bytes(), nil))
	}
	once, oncePacked := code.totals()
	fmt.Printf("\n| MB of code on a peer | raw | packed |\n| --- | --- | --- |\n")
	fmt.Printf("| inlined | %.1f | %.1f |\n", mb(inlined), mb(inlinedPacked))
	fmt.Printf("| once (%d contracts) | %.1f | %.1f; %.1f at the strongest level |\n", len(code), mb(once), mb(oncePacked), mb(best))

	uses, traces := map[item.BlobHash]int{}, 0
	var needs table
	requests(samples, func(s *sample, prefix []item.Part) {
		traces++
		needs.add("for a trace", float64(len(blobsOf(prefix))))
		needs.add("for its whole block", float64(len(blobsOf(s.bundle.Parts))))
		for _, blob := range blobsOf(prefix) {
			uses[blob.Hash()]++
		}
	})
	needs.print("contracts needed")

	ranked := slices.SortedFunc(maps.Keys(uses), func(a, b item.BlobHash) int {
		return cmp.Or(cmp.Compare(uses[b], uses[a]), slices.Compare(a[:], b[:]))
	})
	fmt.Printf("\n| code key, by rank | share of traces | packed KB | requests/s | Mbit/s for each of %d holders |\n| --- | --- | --- | --- | --- |\n", item.Copies)
	for _, rank := range []int{1, 2, 3, 5, 10, 30, 100} {
		hash := ranked[rank-1]
		share, size := float64(uses[hash])/float64(traces), float64(len(code[hash].packed))
		fmt.Printf("| %d | %.1f%% | %.1f | %.0f | %.2f |\n", rank, 100*share, size/1e3, share*peakRate, share*peakRate*size*8/1e6/item.Copies)
	}

	var sent table
	for _, n := range []int{0, 16, 64, 256} {
		has, kept := map[item.BlobHash]bool{}, 0
		for _, hash := range ranked[:min(n, len(ranked))] {
			has[hash], kept = true, kept+len(code[hash].packed)
		}
		name := fmt.Sprintf("the top %d (%d KB)", n, kept/1000)
		requests(samples, func(_ *sample, prefix []item.Part) {
			bytes := 0
			for _, blob := range blobsOf(prefix) {
				if !has[blob.Hash()] {
					bytes += len(code[blob.Hash()].packed)
				}
			}
			sent.addKB(name, bytes)
		})
	}
	sent.print("KB of code sent, if the client has")
}

func mb(bytes int) float64 { return float64(bytes) / 1e6 }
