package smt

import "sync"

// A Builder makes a large [Tree] in one pass, hashing each node once. It packs
// keys as they come, so the caller need not hold them. The zero Builder is empty.
type Builder struct {
	// There is a bin for each first byte of a path: small enough to be sorted
	// in a processor's cache, and to be unpacked on every core at once.
	bins [256]bin
}

type bin struct {
	mu     sync.Mutex
	chunks [][]byte // leaves in the order set, as written by appendLeaf
	count  int
	_      [24]byte // gives each lock a cache line
}

// Set copies in the value for a path. A later value replaces an earlier one,
// and an empty one removes it. Many goroutines may call Set at once.
func (b *Builder) Set(path Path, value []byte) {
	const chunkSize = 8 << 10
	bin := &b.bins[path[0]]
	bin.mu.Lock()
	defer bin.mu.Unlock()
	last := len(bin.chunks) - 1
	if last < 0 || len(bin.chunks[last])+leafHeader+len(value) > chunkSize {
		bin.chunks, last = append(bin.chunks, make([]byte, 0, chunkSize)), last+1
	}
	bin.chunks[last] = appendLeaf(bin.chunks[last], Write{path, value})
	bin.count++
}

// Tree hashes the keys on every core, and leaves the Builder empty. No call of
// Set may be under way.
func (b *Builder) Tree() Tree {
	var parts [len(b.bins)]*node
	parallel(len(parts), func(i int) {
		bin := &b.bins[i]
		writes := make([]Write, 0, bin.count)
		for _, chunk := range bin.chunks {
			writes = unpack(writes, chunk)
		}
		bin.chunks, bin.count = nil, 0
		parts[i] = grow(merge(writes[:0], nil, byPath(writes)), 8)
	})
	return Tree{unite(parts[:])}
}
