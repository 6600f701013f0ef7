package feed

import (
	"encoding/base64"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/larchain/tracewell/internal/base/recent"
	"github.com/larchain/tracewell/internal/proof/item"
)

// Contracts' code is two fifths of a block's items, and mostly the same from one block to the next. So a reader
// lists the first four bytes of the hashes of what it has, and a node gives only the whole hash of a blob that matches.
const (
	codeHeader = "Tracewell-Code"
	// keptBlobs makes that header at most 5.5 KB, which usual proxies pass.
	keptBlobs = 512
	// byHash stands for a blob's length, before its hash.
	byHash = item.MaxBlobSize + 1
)

// A Code cache has the blobs that some [Remote] sources have given lately. It is safe for concurrent use.
type Code struct {
	mu     sync.Mutex
	recent *recent.Map[item.BlobHash, item.Blob]
	listed *listed
	added  int // since that was made
}

// NewCode returns an empty one.
func NewCode() *Code {
	return &Code{recent: recent.New[item.BlobHash, item.Blob](keptBlobs), listed: &listed{}}
}

// listed is what one request says that its reader has. It never changes.
type listed struct {
	blobs  map[item.BlobHash]item.Blob
	header string
}

// list returns nothing for a nil cache.
func (c *Code) list() *listed {
	if c == nil {
		return &listed{}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.added > len(c.listed.blobs)/16 { // making a list costs as much as reading a few blobs
		c.listed, c.added = &listed{blobs: make(map[item.BlobHash]item.Blob, c.recent.Len())}, 0
		var all prefixes
		for hash, blob := range c.recent.All {
			c.listed.blobs[hash], all = blob, append(all, prefixOf(hash))
		}
		slices.Sort(all)
		packed, _ := binary.Append(nil, binary.BigEndian, []uint32(all)) // it takes any slice of integers
		c.listed.header = base64.StdEncoding.EncodeToString(packed)
	}
	return c.listed
}

// keep notes the use of some items' blobs.
func (c *Code) keep(items []item.Item) {
	if c == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, it := range items {
		for _, part := range it.Parts {
			for _, blob := range part.Blobs {
				if _, has := c.recent.Get(blob.Hash()); !has {
					c.recent.Put(blob.Hash(), blob)
					c.added++
				}
			}
		}
	}
}

func prefixOf(hash item.BlobHash) uint32 { return binary.BigEndian.Uint32(hash[:]) }

// prefixes are sorted.
type prefixes []uint32

func (p prefixes) match(blob item.Blob) bool {
	_, found := slices.BinarySearch(p, prefixOf(blob.Hash()))
	return found
}

// parseList reads a header. A wrong one costs only its sender, in bytes or in a second request.
func parseList(header string) prefixes {
	packed, _ := base64.StdEncoding.DecodeString(header)
	all := make([]uint32, len(packed)/4)
	_, _ = binary.Decode(packed, binary.BigEndian, all)
	return all
}
