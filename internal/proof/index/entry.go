package index

import (
	"cmp"
	"encoding/binary"
	"iter"
	"math"
	"math/bits"
	"slices"

	"github.com/larchain/tracewell/internal/base/codec"
)

var be = binary.BigEndian

func appendUvarints(b []byte, values ...uint64) []byte {
	for _, v := range values {
		b = binary.AppendUvarint(b, v)
	}
	return b
}

// A Term is the first bits of a hash: of a key's path in the state tree, or of anything else that is looked up.
type Term uint64

// TermBits is the length of a term.
const TermBits = 64

// TermOf returns the term of a hash.
func TermOf(hash [32]byte) Term { return Term(be.Uint64(hash[:])) }

// Roles says what a term is to a transaction, in RoleBits bits. A chain gives meanings to all but [Touched].
type Roles uint8

const (
	// Touched says that the transaction read or wrote the key whose path begins with the term.
	Touched Roles = 1
	// RoleBits is the number of roles.
	RoleBits = 4
	allRoles = 1<<RoleBits - 1
)

// A Note is one occurrence of a term in a block. One with no roles says only that the block touched the key.
type Note struct {
	Term  Term
	Tx    uint16
	Roles Roles
}

// A Posting is a transaction in which a term occurs.
type Posting struct {
	Offset uint32 // of its block, from the table's first
	Tx     uint16
	Roles  Roles
}

// MaxPostings is the longest list in an entry.
const MaxPostings = 128

// An Entry is all that a table says of a term.
type Entry struct {
	Term Term
	Summary
	// Postings lists the term's transactions in order. It is empty if there are none, if there are
	// over MaxPostings, or if the term also has a note with no roles, which takes a collision.
	Postings []Posting
}

// A Summary is what stays of postings that are not listed.
type Summary struct {
	// Touch is one more than the offset of the last block that touched the key, or zero.
	Touch uint32
	// Children has a bit for each child of the table that has a posting, and Roles is the union of theirs.
	Children uint64
	Roles    Roles
}

func (s *Summary) add(l Level, p Posting) {
	s.Children |= 1 << (p.Offset >> l.childBits())
	if s.Roles |= p.Roles; p.Roles&Touched != 0 {
		s.Touch = p.Offset + 1
	}
}

// A Merger makes a table's entry for a term from those of its children.
type Merger struct {
	entry    Entry
	unlisted bool
}

// Reset starts on a term.
func (m *Merger) Reset(t Term) { *m = Merger{entry: Entry{Term: t, Postings: m.entry.Postings[:0]}} }

// Add adds the entry of one child of a table of level l. Children must come in order.
func (m *Merger) Add(l Level, child int, from *Entry) {
	e, base := &m.entry, uint32(child)<<l.childBits()
	if from.Touch > 0 {
		e.Touch = base + from.Touch
	}
	if e.Roles |= from.Roles; from.Children != 0 {
		e.Children |= 1 << child
	}
	if m.unlisted = m.unlisted || len(from.Postings) == 0 || len(e.Postings)+len(from.Postings) > MaxPostings; m.unlisted {
		e.Postings = e.Postings[:0]
		return
	}
	for _, p := range from.Postings {
		e.Postings = append(e.Postings, Posting{base + p.Offset, p.Tx, p.Roles})
	}
}

// Entry returns the merged entry, which is valid until the next Reset.
func (m *Merger) Entry() *Entry { return &m.entry }

// Entries sorts a block's notes in place, and yields the entries of its table. Each is valid until the next.
func Entries(notes []Note) iter.Seq[*Entry] {
	return func(yield func(*Entry) bool) {
		slices.SortFunc(notes, func(a, b Note) int {
			if a.Term != b.Term {
				return cmp.Compare(a.Term, b.Term)
			}
			return cmp.Compare(a.Tx, b.Tx)
		})
		var m Merger
		var one [1]Posting
		for rest := notes; len(rest) > 0; {
			for m.Reset(rest[0].Term); len(rest) > 0 && rest[0].Term == m.entry.Term; {
				p := Posting{Tx: rest[0].Tx}
				for ; len(rest) > 0 && rest[0].Term == m.entry.Term && rest[0].Tx == p.Tx; rest = rest[1:] {
					if p.Roles |= rest[0].Roles; rest[0].Roles == 0 {
						m.Add(0, 0, &Entry{Summary: Summary{Touch: 1}})
					}
				}
				if one[0] = p; p.Roles != 0 {
					e := Entry{Postings: one[:]}
					e.add(0, p)
					m.Add(0, 0, &e)
				}
			}
			if !yield(m.Entry()) {
				return
			}
		}
	}
}

// An entry begins with 64 bits: its term without the bits that the row's number gives,
// and in the room that those leave, an offset and the form of the rest.
const (
	formKey     = iota // no postings; the offset is the last touch's
	formOne            // one posting, at the offset
	formList           // several, from the offset on
	formSummary        // too many to list
	formBits    = 2
)

// MaxEntry bounds what [Entry.Append] appends.
const MaxEntry = 8 + 2 + MaxPostings*(3+3)

// Append appends the entry as a row of level l has it.
func (e *Entry) Append(b []byte, l Level) []byte {
	start := func(offset uint32, form uint64) []byte {
		return be.AppendUint64(b, uint64(e.Term)<<l.depth()|uint64(offset)<<formBits|form)
	}
	switch {
	case e.Children == 0:
		return start(e.Touch-1, formKey)
	case len(e.Postings) == 0:
		return appendUvarints(start(0, formSummary), uint64(e.Touch), e.Children, uint64(e.Roles))
	case len(e.Postings) == 1:
		b = start(e.Postings[0].Offset, formOne)
	default:
		b = binary.AppendUvarint(start(e.Postings[0].Offset, formList), uint64(len(e.Postings)))
	}
	for i, p := range e.Postings {
		if i > 0 && l > 0 {
			b = binary.AppendUvarint(b, uint64(p.Offset-e.Postings[i-1].Offset))
		}
		b = binary.AppendUvarint(b, uint64(p.Tx)<<RoleBits|uint64(p.Roles))
	}
	return b
}

// Read is the inverse of [Entry.Append], given any term of the same row. It uses the memory of e.Postings again.
func (e *Entry) Read(r *codec.Reader, l Level, near Term) {
	start, rest := r.Uint64(), TermBits-l.depth()
	*e = Entry{Term: near>>rest<<rest | Term(start>>l.depth()), Postings: e.Postings[:0]}
	blocks, count := int(l.Blocks()), 1
	offset, form := int(start&(1<<l.depth()-1)>>formBits), start&(1<<formBits-1)
	switch {
	case offset >= blocks || form == formSummary && offset > 0:
		r.Fail("an entry's offset is out of range")
		return
	case form == formKey:
		e.Touch = uint32(offset) + 1
		return
	case form == formSummary:
		if e.Summary = readSummary(r, l, readTouch(r, l)); e.Children == 0 {
			r.Fail("a summary of nothing")
		}
		return
	case form == formList:
		if count = r.Int(MaxPostings); count < 2 {
			r.Fail("a list is too short")
		}
	}
	for i := range count {
		if i > 0 && l > 0 {
			offset += r.Int(blocks - 1 - offset)
		}
		e.readPosting(r, l, offset)
	}
}

func (e *Entry) readPosting(r *codec.Reader, l Level, offset int) {
	packed := r.Int(math.MaxUint16<<RoleBits | allRoles)
	p := Posting{uint32(offset), uint16(packed >> RoleBits), Roles(packed & allRoles)}
	if n := len(e.Postings); p.Roles == 0 || n > 0 && e.Postings[n-1].Offset == p.Offset && e.Postings[n-1].Tx >= p.Tx {
		r.Fail("a posting has no role, or is out of order")
	}
	e.Postings = append(e.Postings, p)
	e.add(l, p)
}

func readSummary(r *codec.Reader, l Level, touch uint32) Summary {
	s := Summary{touch, r.Uvarint(), Roles(r.Int(allRoles))}
	if bits.Len64(s.Children) > l.Children() {
		r.Fail("no such child")
	}
	return s
}
