package main

import (
	"fmt"
	"os"

	"github.com/larchain/tracewell/internal/larchain/bundle"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/store"
)

// chainLength is the number of blocks at full scale.
const chainLength = 18_000_000

func reportLocators(samples []sample) {
	const (
		hash     = 32
		position = 6 // block and index
	)
	var forms, cpu table
	for i := range samples {
		s := &samples[i]
		locators := bundle.Locators(s.header, s.txHashes)
		// A header spells out the fields that a summary has one hash for.
		spelt := len(s.header.Append(nil)) - 2*hash - 2
		for _, l := range locators[1:] {
			proof := hash + position + len(l.Parts[0].Data) + history.StubSize
			forms.add("whole header, path and stub", float64(proof+spelt))
			forms.add("summary, path and stub", float64(proof))
			forms.add("the same, without the stub's header hash", float64(proof-hash))
			for _, height := range []int{7, 6, 5, 4} {
				// Keeping more levels of all history costs each peer a fixed amount.
				kept := chainLength >> height * hash
				name := fmt.Sprintf("the same, with a stub of %d levels (and %.1f MB a peer)", height, mb(kept))
				forms.add(name, float64(proof-(9-height)*hash))
			}
			forms.add("hint under the whole key", hash+position)
			forms.add("hint under 8 bytes of the key", 8+position)
			forms.add("the head that would prove a hint", float64(len(s.bundle.Parts[0].Data)+history.StubSize))
		}
		if i%8 == 0 && len(s.txHashes) > 0 {
			l := locators[1+len(s.txHashes)/2]
			cpu.time("verify a locator", func() { must(bundle.Verifier{}.Open(l.Key, s.proven, l.Parts[0])) })
			cpu.time("verify a head", func() { replay(s, s.bundle.Parts[:1]) })
		}
	}
	forms.print("bytes for a transaction")
	cpu.print("ms of one core")
}

// reportStorage puts the samples and as many blocks' locators in a real store.
func reportStorage(samples []sample, code codeSet) {
	path := must(os.MkdirTemp("", "witness"))
	defer os.RemoveAll(path)
	dir := must(disk.Open(path))
	defer dir.Close()
	// At full scale 7,200 blocks are 26 shards.
	s := must(store.Open(must(disk.NewQuota(dir, 1<<40)), store.Config{Sharding: 5}))
	defer s.Close()

	fill := func(items func(*sample) []item.Item) (used, count int) {
		var batch []item.Verified
		for i := range samples {
			for _, it := range items(&samples[i]) {
				batch, count = append(batch, must(item.Verify(bundle.Verifier{}, it.Key, samples[i].proven, it.Parts))), count+1
			}
			if i%100 == 99 || i == len(samples)-1 {
				check(s.Put(batch))
				batch = nil
			}
		}
		check(s.Close())
		s = must(store.Open(must(disk.NewQuota(dir, 1<<40)), store.Config{Sharding: 5}))
		return int(s.Stats().Used), count
	}
	bundles, _ := fill(func(s *sample) []item.Item { return []item.Item{s.bundle} })
	all, locators := fill(func(s *sample) []item.Item { return bundle.Locators(s.header, s.txHashes) })

	var size bundle.Size
	for _, s := range samples {
		one := bundle.Measure(s.bundle)
		size.Head, size.Transactions, size.Tape = size.Head+one.Head, size.Transactions+one.Transactions, size.Tape+one.Tape
	}
	raw, packed := code.totals()
	witness := size.Tape + raw
	fmt.Printf("\n| on the peer's disk | MB | over witness_bytes |\n| --- | --- | --- |\n")
	row := func(name string, bytes int) {
		fmt.Printf("| %s | %.1f | %.3f |\n", name, mb(bytes), float64(bytes)/float64(witness))
	}
	row("witness_bytes: tape, and raw code once", witness)
	row("tape", size.Tape)
	row("transactions", size.Transactions)
	row("heads", size.Head)
	row("code, packed", packed)
	row("bundles' stubs, blob hashes, frames and indexes", bundles-size.Tape-size.Transactions-size.Head-packed)
	row(fmt.Sprintf("%d locators of %d bytes", locators, (all-bundles)/locators), all-bundles)
	row("everything", all)
}
