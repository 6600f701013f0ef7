package codec

import (
	"encoding/binary"
	"hash/crc32"
)

// SealSize is the bytes that [Seal] adds.
const SealSize = crc32.Size

// Seal appends the CRC-32 (IEEE) of b, so that damage to a small file shows.
func Seal(b []byte) []byte { return binary.BigEndian.AppendUint32(b, crc32.ChecksumIEEE(b)) }

// Unseal returns a Reader of what was sealed. It has failed if the checksum is wrong.
func Unseal(sealed []byte) *Reader {
	end := max(len(sealed)-SealSize, 0)
	r := NewReader(sealed[:end])
	if len(sealed) < SealSize || binary.BigEndian.Uint32(sealed[end:]) != crc32.ChecksumIEEE(sealed[:end]) {
		r.Fail("wrong checksum")
	}
	return r
}
