//go:build !amd64 || purego

package merkle

import "crypto/sha256"

func sumOne(n *node) { sumPortably(n) }

func sumWaves(waves [][]node) { sumWavesPortably(waves) }

func sumBlocks(blocks *[3 * sha256.BlockSize]byte, size int) Hash {
	return sha256.Sum256(blocks[:size])
}

func prefetch([]byte) {}
