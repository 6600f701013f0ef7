package wire

import (
	"crypto/sha256"
	"encoding/binary"
	"hash"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
)

// MaxBookmarks bounds those of one request.
const MaxBookmarks = 8

// A PartialRead is the start of an item's parts, as a batch that broke off had them. It cannot be checked.
type PartialRead struct {
	Key   item.Key
	Block uint64
	Bytes []byte
}

// A Bookmark tells a source of a [PartialRead]. One that goes on from it has the
// same bytes by its own word, so it answers for the whole item, whoever began that.
type Bookmark struct {
	Length int
	Digest [sha256.Size]byte
}

func newPartialReadHash(key item.Key) hash.Hash {
	h := sha256.New()
	h.Write(AppendKey(nil, key))
	return h
}

// Bookmark returns the partial read's.
func (s PartialRead) Bookmark() Bookmark {
	h := newPartialReadHash(s.Key)
	h.Write(s.Bytes)
	return Bookmark{len(s.Bytes), [sha256.Size]byte(h.Sum(nil))}
}

// Bookmarks are in order of length, the longest last.
type Bookmarks []Bookmark

// Longest returns the length of the last, or zero.
func (marks Bookmarks) Longest() int {
	if len(marks) == 0 {
		return 0
	}
	return marks[len(marks)-1].Length
}

// upToMatch returns the bookmarks up to the longest with which an item's parts begin.
func (marks Bookmarks) upToMatch(key item.Key, parts []byte) (matched Bookmarks) {
	h, hashed := newPartialReadHash(key), 0
	for i, m := range marks {
		if m.Length > len(parts) {
			break
		}
		h.Write(parts[hashed:m.Length])
		if hashed = m.Length; [sha256.Size]byte(h.Sum(nil)) == m.Digest {
			matched = marks[:i+1]
		}
	}
	return matched
}

// Append appends the list.
func (marks Bookmarks) Append(b []byte) []byte {
	b = binary.AppendUvarint(b, uint64(len(marks)))
	for _, m := range marks {
		b = append(binary.AppendUvarint(b, uint64(m.Length)), m.Digest[:]...)
	}
	return b
}

// ReadBookmarks reads what [Bookmarks.Append] wrote, which must not be empty.
func ReadBookmarks(r *codec.Reader) (marks Bookmarks) {
	for range r.Int(MaxBookmarks) {
		m := Bookmark{r.Int(transport.MaxReply), r.Hash()}
		if m.Length < max(marks.Longest(), 1) {
			r.Fail("bookmarks are empty or out of order")
		}
		marks = append(marks, m)
	}
	if marks == nil {
		r.Fail("no bookmarks")
	}
	return marks
}
