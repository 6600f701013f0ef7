package wire

import (
	"encoding/binary"

	"github.com/larchain/tracewell/internal/codec"
	"github.com/larchain/tracewell/internal/item"
	"github.com/larchain/tracewell/internal/transport"
)

// AppendKey appends a key: its kind, and then a block number or a hash.
func AppendKey(b []byte, k item.Key) []byte {
	b = append(b, byte(k.Kind))
	if k.Kind == item.Bundle {
		return binary.AppendUvarint(b, k.Block())
	}
	return append(b, k.Name[:]...)
}

// ReadKey reads what [AppendKey] wrote.
func ReadKey(r *codec.Reader) item.Key {
	switch item.Kind(r.Byte()) {
	case item.Bundle:
		return item.BundleKey(r.Uvarint())
	case item.Locator:
		return item.LocatorKey(r.Hash())
	}
	r.Fail("unknown kind of item")
	return item.Key{}
}

// A ShortHash is the first four bytes of a blob's hash.
type ShortHash uint32

// Short returns the short form of a blob's hash.
func Short(h item.BlobHash) ShortHash { return ShortHash(binary.BigEndian.Uint32(h[:])) }

// MaxHave is the most blobs that a [Read] can name.
const MaxHave = 128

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
	// Upkeep marks a read that serves no client. It is answered from the
	// peer's own disk alone.
	Upkeep bool
	// ForCache marks a read by a peer that will serve the item to others.
	ForCache bool
	// Bulk marks one of many reads that share the asker's line, which wants no spare pieces.
	Bulk bool
	// Have names blobs that need not be sent.
	Have []ShortHash
	// Ticket, if not zero, asks the holder of a locator to send [Introduced] to the holders of its block.
	Ticket transport.Ticket
}

// Introduced returns the probe that a locator's holder makes on its reader's behalf.
func Introduced(block uint64) Read {
	return Read{Key: item.BundleKey(block), To: item.MaxParts, Probe: true}
}

const (
	flagProbe = 1 << iota
	flagUpkeep
	flagForCache
	flagTicket
	flagBulk
)

// Encode returns the request.
func (q Read) Encode() []byte {
	b := append(make([]byte, 0, 56+4*len(q.Have)), byte(TypeRead), 0)
	if q.Probe {
		b[1] |= flagProbe
	}
	if q.Upkeep {
		b[1] |= flagUpkeep
	}
	if q.ForCache {
		b[1] |= flagForCache
	}
	if q.Bulk {
		b[1] |= flagBulk
	}
	if q.Ticket != 0 {
		b[1] |= flagTicket
		b = binary.BigEndian.AppendUint64(b, uint64(q.Ticket))
	}
	b = AppendKey(b, q.Key)
	for _, v := range [...]uint64{q.Known, uint64(q.From), uint64(q.To), uint64(len(q.Have))} {
		b = binary.AppendUvarint(b, v)
	}
	for _, h := range q.Have {
		b = binary.BigEndian.AppendUint32(b, uint32(h))
	}
	return b
}

// DecodeRead reads a request.
func DecodeRead(body []byte) (Read, error) {
	r := OpenRequest(body, TypeRead)
	flags := r.Int(flagProbe | flagUpkeep | flagForCache | flagTicket | flagBulk)
	var ticket transport.Ticket
	if flags&flagTicket != 0 {
		if ticket = transport.Ticket(r.Uint64()); ticket == 0 {
			r.Fail("empty ticket")
		}
	}
	q := Read{
		Probe: flags&flagProbe != 0, Upkeep: flags&flagUpkeep != 0, ForCache: flags&flagForCache != 0, Bulk: flags&flagBulk != 0,
		Ticket: ticket, Key: ReadKey(r), Known: r.Uvarint(), From: r.Int(item.MaxParts), To: r.Int(item.MaxParts),
	}
	if q.From >= q.To {
		r.Fail("no parts wanted")
	}
	for range r.Int(MaxHave) {
		q.Have = append(q.Have, ShortHash(r.Uint32()))
	}
	return q, r.Finish()
}

// A Status is the first byte of the reply to a [Read].
type Status byte

const (
	// StatusParts is followed by frames: the history proof if the read starts
	// at part 0, and then each part.
	StatusParts Status = iota
	// StatusOffer means that the peer holds the item and will send it.
	StatusOffer
	// StatusNotHere means that it does not, and names the peers nearest the key.
	StatusNotHere
	// StatusBusy means that it is overloaded, and names others to try.
	StatusBusy
	// StatusBehind means that it cannot yet prove the item to this asker.
	StatusBehind
)

// An Answer is a reply to a [Read] that holds no parts. It is only a hint.
type Answer struct {
	Status   Status
	Contacts []transport.Contact
	Offer    Offer // with StatusOffer
}

// Encode returns the reply.
func (a Answer) Encode() []byte {
	b := AppendContacts([]byte{byte(a.Status)}, a.Contacts)
	if a.Status == StatusOffer {
		b = a.Offer.append(b)
	}
	return b
}

// DecodeAnswer reads a reply whose status is not StatusParts.
func DecodeAnswer(reply []byte) (Answer, error) {
	r := codec.NewReader(reply)
	a := Answer{Status: Status(r.Int(int(StatusBehind))), Contacts: ReadContacts(r, nil)}
	switch a.Status {
	case StatusParts:
		r.Fail("parts in place of an answer")
	case StatusOffer:
		a.Offer = readOffer(r)
	}
	return a, r.Finish()
}
