package wire

import (
	"encoding/binary"
	"slices"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
)

// AppendKey appends a key: its kind, and then a block number or the bytes of the name that the kind uses.
func AppendKey(b []byte, k item.Key) []byte {
	b = append(b, byte(k.Kind))
	if k.Kind == item.Bundle {
		return binary.AppendUvarint(b, k.Block())
	}
	return append(b, k.Name[:k.Kind.NameSize()]...)
}

// ReadKey reads what [AppendKey] wrote.
func ReadKey(r *codec.Reader) item.Key {
	switch k := (item.Key{Kind: item.Kind(r.Byte())}); k.Kind {
	case item.Bundle:
		return item.BundleKey(r.Uvarint())
	case item.Locator, item.Page, item.Tile, item.Epoch:
		copy(k.Name[:], r.Take(k.Kind.NameSize()))
		return k
	}
	r.Fail("unknown kind of item")
	return item.Key{}
}

// A ShortHash is the first four bytes of a blob's hash.
type ShortHash uint32

// Short returns the short form of a blob's hash.
func Short(h item.BlobHash) ShortHash { return ShortHash(binary.BigEndian.Uint32(h[:])) }

// MaxHave is the most blobs that a [Read] can name. That many fit one datagram.
const MaxHave = 256

// A Read asks for some parts of an item.
type Read struct {
	Key item.Key
	// Known is the size of the asker's checkpoint.
	Known uint64
	// From and To are the first part wanted and the one after the last. To may
	// lie past the end.
	From, To int
	// Probe asks for an offer instead of the parts, unless they are short.
	Probe bool
	// Describe, if not zero, asks for an offer of the parts before it, and for the
	// parts wanted too if the peer can start on them at once. It is To at least.
	Describe int
	// Referral asks for the peer's view of who holds the item.
	Referral bool
	// Onward asks the holder of a locator for the likely holders of its block.
	Onward bool
	// Upkeep marks a read that serves no client. It is answered from the
	// peer's own disk alone.
	Upkeep bool
	// ForCache marks a read by a peer that will serve the item to others.
	ForCache bool
	// Bulk marks one of many reads that share the asker's line, which wants no spare pieces.
	Bulk bool
	// Named asks for each blob's hash in place of its bytes, so that those can come from several holders.
	Named bool
	// Skip, in a read that is Named and has no warrant, is how many bytes to leave off the start of the first part's frame.
	Skip int
	// Have names blobs that need not be sent.
	Have []ShortHash
	// Warrant, if not nil, has the holder of a locator pass the read on to a holder of its block near Place.
	Warrant *transport.Warrant
	Place   hint.Place
	// Question, in a read that is not Named and has no warrant, asks for an [item.Oracle]'s answer
	// in place of the item. That comes as one part, after a history proof that may be empty.
	Question []byte
}

// flags lists the fields that are sent as bits, lowest first.
func (q *Read) flags(warrant *bool) []*bool {
	return []*bool{&q.Probe, &q.Upkeep, &q.ForCache, &q.Bulk, &q.Referral, &q.Onward, &q.Named, warrant}
}

// Encode returns the request.
func (q Read) Encode() []byte {
	b := append(make([]byte, 0, 56+4*len(q.Have)), byte(TypeRead), 0)
	for bit, set := range q.flags(new(q.Warrant != nil)) {
		if *set {
			b[1] |= 1 << bit
		}
	}
	b = AppendKey(b, q.Key)
	for _, v := range [...]uint64{q.Known, uint64(q.From), uint64(q.To), uint64(q.Describe), uint64(len(q.Have))} {
		b = binary.AppendUvarint(b, v)
	}
	for _, h := range q.Have {
		b = binary.BigEndian.AppendUint32(b, uint32(h))
	}
	if q.Warrant != nil {
		b = appendWarrant(b, q.Warrant, q.Place)
	} else if q.Skip > 0 {
		b = binary.AppendUvarint(b, uint64(q.Skip))
	}
	return append(b, q.Question...)
}

// DecodeRead reads a request.
func DecodeRead(body []byte) (q Read, err error) {
	var warrant bool
	r, flags := OpenRequest(body, TypeRead), q.flags(&warrant)
	bits := r.Byte()
	for bit, set := range flags {
		*set = bits&(1<<bit) != 0
	}
	q.Key, q.Known = ReadKey(r), r.Uvarint()
	q.From, q.To, q.Describe = r.Int(item.MaxParts), r.Int(item.MaxParts), r.Int(item.MaxParts)
	if q.From >= q.To || q.Describe != 0 && q.Describe < q.To {
		r.Fail("no parts wanted, or more than are described")
	}
	count := r.Int(MaxHave)
	for q.Have = slices.Grow(q.Have, count); len(q.Have) < count; {
		q.Have = append(q.Have, ShortHash(r.Uint32()))
	}
	switch {
	case warrant:
		if q.Warrant, q.Place = readWarrant(r); q.Key.Kind != item.Locator {
			r.Fail("a warrant for no locator")
		}
	case q.Named && r.Len() > 0:
		if q.Skip = r.Int(transport.MaxReply); q.Skip == 0 {
			r.Fail("a skip of nothing")
		}
	case r.Len() > 0:
		if q.Question = r.Take(r.Len()); q.To != 1 {
			r.Fail("an answer has one part")
		}
	}
	return q, r.Finish()
}
