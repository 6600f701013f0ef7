//go:build !purego

package merkle

import (
	"crypto/sha256"
	"math"
	"math/big"
	"math/bits"
)

var accelerated = hasSHA()

func sumOne(n *node) {
	if accelerated {
		shaOne(n)
	} else {
		sumPortably(n)
	}
}

// sumWaves takes two nodes at a time.
func sumWaves(waves [][]node) {
	if !accelerated {
		sumWavesPortably(waves)
		return
	}
	var odd *node // left over from the wave before
	for _, wave := range waves {
		switch {
		case odd == nil:
		case wave[0].children[0] == odd.out || wave[0].children[1] == odd.out:
			shaOne(odd)
		default:
			shaTwo(odd, &wave[0])
			wave = wave[1:]
		}
		for odd = nil; len(wave) >= 2; wave = wave[2:] {
			shaTwo(&wave[0], &wave[1])
		}
		if len(wave) == 1 {
			odd = &wave[0]
		}
	}
	if odd != nil {
		shaOne(odd)
	}
}

// sumBlocks hashes a message that has only zeros after it.
func sumBlocks(blocks *[3 * sha256.BlockSize]byte, size int) (out Hash) {
	if !accelerated {
		return sha256.Sum256(blocks[:size])
	}
	shaPadded(&out, pad(blocks[:size]))
	return out
}

// hasSHA reports whether the processor has the SHA extensions. All that do have SSE 4.1.
func hasSHA() bool

//go:noescape
func shaOne(n *node)

//go:noescape
func shaTwo(a, b *node)

// shaPadded hashes one or more whole blocks.
//
//go:noescape
func shaPadded(out *Hash, blocks []byte)

//go:noescape
func prefetch(b []byte)

// roundConstants are those of FIPS 180-4, section 4.2.2: the first 32 bits of
// the fractions of the cube roots of the first primes.
var roundConstants [64]uint32

// lastBlocks holds the message schedule of a node's second block, with the
// round constants added. That block is one byte of the node and then padding,
// so there are only 256.
var lastBlocks [256][64]uint32

func init() {
	for n, i := int64(2), 0; i < len(roundConstants); n++ {
		if big.NewInt(n).ProbablyPrime(0) {
			_, fraction := math.Modf(math.Cbrt(float64(n)))
			roundConstants[i] = uint32(fraction * (1 << 32))
			i++
		}
	}
	for last := range lastBlocks {
		w := &lastBlocks[last]
		w[0], w[15] = uint32(last)<<24|0x80<<16, 8*65
		for i := 16; i < len(w); i++ {
			x, y := w[i-15], w[i-2]
			w[i] = w[i-16] + (bits.RotateLeft32(x, -7) ^ bits.RotateLeft32(x, -18) ^ x>>3) +
				w[i-7] + (bits.RotateLeft32(y, -17) ^ bits.RotateLeft32(y, -19) ^ y>>10)
		}
		for i, k := range roundConstants {
			w[i] += k
		}
	}
}
