package main

import "github.com/klauspost/compress/zstd"

// reportSqueeze compresses bundles as a store could, to make room for locators.
func reportSqueeze(samples []sample) {
	// At full scale a peer's blocks are 2,500 apart, so nearer ones would flatter a dictionary.
	const spacing, earlier = 2500, 8
	stride := int(spacing/(samples[1].header.Number-samples[0].header.Number)) + 1
	data := func(i int) (b []byte) {
		for _, p := range samples[i].bundle.Parts {
			b = append(b, p.Data...)
		}
		return b
	}
	var sizes, cpu table
	plain := must(zstd.NewWriter(nil))
	for i := earlier * stride; i < len(samples); i += 2 {
		var dictionary []byte
		for n := earlier; n > 0; n-- {
			dictionary = append(dictionary, data(i-n*stride)...)
		}
		raw := data(i)
		primed := must(zstd.NewWriter(nil, zstd.WithEncoderDictRaw(1, dictionary),
			zstd.WithEncoderLevel(zstd.SpeedBestCompression), zstd.WithEncoderConcurrency(1)))
		packed := plain.EncodeAll(raw, nil)
		sizes.addKB("as stored", len(raw))
		sizes.addKB("Zstandard", len(packed))
		sizes.addKB("Zstandard at its best, knowing the peer's 8 blocks before", len(primed.EncodeAll(raw, nil)))
		decoder := must(zstd.NewReader(nil, zstd.WithDecoderConcurrency(1)))
		cpu.time("compress with Zstandard", func() { plain.EncodeAll(raw, nil) })
		cpu.time("decompress it", func() { must(decoder.DecodeAll(packed, nil)) })
		decoder.Close()
	}
	sizes.print("KB of a bundle's data")
	cpu.print("ms of one core")
}
