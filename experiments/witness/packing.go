package main

import (
	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"

	"github.com/larchain/tracewell/internal/proof/item"
)

// reportPacking weighs, for each way to pack code, the bytes that a client with
// none is sent for a mid-block trace against the time that it takes to unpack them.
func reportPacking(samples []sample, code codeSet) {
	buffer, decoder := make([]byte, 2*item.MaxBlobSize), must(zstd.NewReader(nil, zstd.WithDecoderConcurrency(1)))
	unzstd := func(packed []byte) { must(decoder.DecodeAll(packed, buffer[:0])) }
	withZstd := func(level zstd.EncoderLevel, entropy bool) func([]byte) []byte {
		encoder := must(zstd.NewWriter(nil, zstd.WithEncoderLevel(level), zstd.WithNoEntropyCompression(!entropy), zstd.WithEncoderCRC(false)))
		return func(raw []byte) []byte { return encoder.EncodeAll(raw, nil) }
	}
	var sizes, times table
	for _, way := range []struct {
		name   string
		pack   func([]byte) []byte
		unpack func([]byte)
	}{
		{"Zstandard", withZstd(zstd.SpeedDefault, true), unzstd},
		{"Zstandard without Huffman coding", withZstd(zstd.SpeedDefault, false), unzstd},
		{"the same at its strongest level", withZstd(zstd.SpeedBestCompression, false), unzstd},
		//nolint:staticcheck // S2 stands for any codec without entropy coding, and needs no other module.
		{"S2 at its strongest", func(raw []byte) []byte { return s2.EncodeBest(nil, raw) }, func(b []byte) { must(s2.Decode(buffer, b)) }},
	} {
		repacked := codeSet{}
		for hash, c := range code {
			repacked[hash] = &contract{c.blob, way.pack(c.blob.Bytes())}
		}
		for _, s := range samples {
			if len(s.txHashes) == 0 {
				continue
			}
			prefix := s.bundle.Parts[:2+len(s.txHashes)/2]
			sizes.addKB(way.name, repacked.packedSize(prefix))
			times.time(way.name, func() {
				for _, blob := range blobsOf(prefix) {
					way.unpack(repacked[blob.Hash()].packed)
				}
			})
		}
	}
	sizes.print("KB of code for a mid-block trace")
	times.print("ms to unpack it")
}
