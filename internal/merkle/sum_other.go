//go:build !amd64 || purego

package merkle

func sumOne(n *node) { sumPortably(*n) }

func sumTwo(a, b *node) { sumPortably(*a, *b) }

func prefetch([]byte) {}
