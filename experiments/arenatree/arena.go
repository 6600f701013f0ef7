package arenatree

import "encoding/binary"

// A tree's nodes live in arenas of plain bytes, one for each shard of the key
// space. The garbage collector never scans them, and shards change side by
// side without locks.
const (
	shardBits = 6
	shards    = 1 << shardBits

	word       = 8 // nodes start at multiples of this
	offsetBits = 25
	chunkWords = 1 << 13

	innerSize  = 32 + 4 + 4 // hash, left, right
	leafHeader = 32 + 1     // path, the value's length; a leaf's hash is cheaper to redo than to keep
)

// A ref is a node's address: from the top, a bit that is set for a leaf, the
// arena, and the offset in words. Zero is the empty subtree.
type ref uint32

const leafBit ref = 1 << 31

func (r ref) kind() kind {
	switch {
	case r == 0:
		return kindEmpty
	case r&leafBit != 0:
		return kindLeaf
	}
	return kindInner
}

func (r ref) shard() int { return int(r >> offsetBits % shards) }

func (p *Path) shard() int { return int(p[0] >> (8 - shardBits)) }

type arena struct {
	chunks []*[chunkWords * word]byte
	used   int                                   // words, up to the end of the last node
	free   [(leafHeader+MaxValue)/word + 2][]ref // by size in words
	// retired nodes are unreachable from the newest root, but older roots that
	// are still being read may need them.
	retired []ref
}

type arenas [shards]arena

func words(size int) int { return (size + word - 1) / word }

// alloc returns room for size bytes in a shard's arena.
func (as *arenas) alloc(shard, size int) ref {
	a, n := &as[shard], words(size)
	if free := a.free[n]; len(free) > 0 {
		a.free[n] = free[:len(free)-1]
		return free[len(free)-1]
	}
	if end := len(a.chunks) * chunkWords; a.used+n > end {
		if end == 1<<offsetBits {
			panic("arenatree: the tree is full")
		}
		a.chunks = append(a.chunks, new([chunkWords * word]byte))
		a.used = max(end, 1) // no node has the zero ref
	}
	a.used += n
	return ref(shard<<offsetBits | (a.used - n))
}

// at returns the memory from a node to the end of its chunk.
func (as *arenas) at(r ref) []byte {
	offset := r % (1 << offsetBits)
	return as[r.shard()].chunks[offset/chunkWords][offset%chunkWords*word:]
}

func (as *arenas) retire(r ref) {
	a := &as[r.shard()]
	a.retired = append(a.retired, r)
}

// reclaim makes the room of one arena's retired nodes free for new ones.
func (as *arenas) reclaim(shard int) {
	a := &as[shard]
	for _, r := range a.retired {
		n := words(innerSize)
		if r.kind() == kindLeaf {
			_, value := as.leaf(r)
			n = words(leafHeader + len(value))
		}
		a.free[n] = append(a.free[n], r&^leafBit)
	}
	a.retired = a.retired[:0]
}

func (as *arenas) newLeaf(path *Path, value []byte) ref {
	if len(value) > MaxValue {
		panic("arenatree: a value is longer than MaxValue")
	}
	r := as.alloc(path.shard(), leafHeader+len(value)) | leafBit
	b := as.at(r)
	*(*Path)(b) = *path
	b[leafHeader-1] = byte(len(value))
	copy(b[leafHeader:], value)
	return r
}

func (as *arenas) leaf(r ref) (*Path, []byte) {
	b := as.at(r)
	end := leafHeader + int(b[leafHeader-1])
	return (*Path)(b), b[leafHeader:end:end]
}

// join returns the subtree with the given sides. If that is a new inner node,
// it lies in the given shard's arena.
func (as *arenas) join(shard int, sides [2]ref) ref {
	if lifts(sides[0].kind(), sides[1].kind()) {
		return sides[0] | sides[1]
	}
	left, right := as.digest(sides[0]), as.digest(sides[1])
	r := as.alloc(shard, innerSize)
	b := as.at(r)
	*(*Hash)(b) = innerDigest(&left, &right).hash
	binary.LittleEndian.PutUint32(b[32:], uint32(sides[0]))
	binary.LittleEndian.PutUint32(b[36:], uint32(sides[1]))
	return r
}

func (as *arenas) children(r ref) [2]ref {
	b := as.at(r)[32:innerSize]
	return [2]ref{ref(binary.LittleEndian.Uint32(b)), ref(binary.LittleEndian.Uint32(b[4:]))}
}

func (as *arenas) digest(r ref) digest {
	switch r.kind() {
	case kindEmpty:
		return digest{}
	case kindLeaf:
		return leafDigest(as.leaf(r))
	}
	return digest{Hash(as.at(r)), kindInner}
}
