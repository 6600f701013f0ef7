// Package admit is the protocol by which items are written to a peer.
//
// A sender offers a batch. The peer fetches the batch's manifest, pulls the
// items that it should hold and lacks, verifies and stores them, and only then
// answers the offer with a signed receipt. A [Server] is the peer's side and a
// [Sender] the bridge's. docs/protocol/writing.md specifies the messages.
package admit

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
)

// The requests.
const (
	// TypeOffer asks a peer to store a batch, and is answered with a receipt.
	TypeOffer wire.Type = 0x28
	// TypeManifest asks a sender what is in a batch that it has offered, and for its first locators.
	TypeManifest wire.Type = 0x29
	// TypePull asks a peer for whole items.
	TypePull wire.Type = 0x2a
	// TypeCollect asks a sender for items or blobs of a batch that it has offered.
	TypeCollect wire.Type = 0x2b
)

// Limits on a batch.
const (
	// MaxKeys bounds its items.
	MaxKeys = 4096
	// MaxSources bounds the peers that it names to pull from.
	MaxSources = 64
	// BatchBytes is the [Size] up to which a sender fills a batch. A larger item goes
	// alone, and only from the sender: a peer has no memory to spare for passing it on.
	BatchBytes = 2 << 20

	// entryBytes is what a locator usually takes in a manifest.
	entryBytes  = 1 + 32 + 1
	maxManifest = MaxKeys*(1+32+2) + MaxSources*28 + 16
	// maxEnclosed bounds the locators that come with a manifest.
	maxEnclosed = 128 << 10
	maxAnswer   = 1 + ed25519.SignatureSize + MaxKeys/8 + MaxSources/8 + 1
	// pullKeys is the most keys in one pull from a peer, as many as fit a datagram.
	pullKeys = 32
)

// A peer's reasons to refuse a whole batch.
var (
	// ErrBusy means that the peer has too many batches in hand.
	ErrBusy = errors.New("peer is busy with other batches")
	// ErrFull means that it has no room.
	ErrFull = errors.New("peer is full")
	// ErrUnreachable means that it could not get the manifest, the items or
	// the history from the sender.
	ErrUnreachable = errors.New("peer could not fetch the batch")
	// ErrRejected means that what the sender gave it was not valid.
	ErrRejected = errors.New("peer found the batch invalid")
	// ErrFailing means that its disk did not take the write.
	ErrFailing = errors.New("peer cannot write")
)

// refusals lists the answers to an offer by their first byte. Zero is a receipt.
var refusals = [...]error{1: ErrBusy, 2: ErrFull, 3: ErrUnreachable, 4: ErrRejected, 5: ErrFailing}

// encodeRefusal returns the status for an error, or for nil. One that matches no refusal is taken for [ErrFailing].
func encodeRefusal(err error) []byte {
	if i := slices.IndexFunc(refusals[:], func(refusal error) bool { return errors.Is(err, refusal) }); i >= 0 {
		return []byte{byte(i)}
	}
	return encodeRefusal(ErrFailing)
}

func readRefusal(r *codec.Reader) error { return refusals[r.Int(len(refusals)-1)] }

// classOf returns the rank of a write's work: that of a new block or of an old one, whatever else its caller claims.
func classOf(req transport.Request) transport.Class {
	return Batch{Urgent: req.Class >= transport.Urgent}.class()
}

// A ticket is drawn for one offer, and lets its holder fetch that batch.
type ticket [16]byte

type offer struct {
	ticket  ticket
	timeout byte // with a source, in seconds
	// size is the least size of history that covers the batch.
	size uint64
	// invitation is for the peer's calls to the sender.
	invitation transport.Invitation
}

func (o offer) encode() []byte {
	b := append(o.ticket.request(TypeOffer), byte(Flat), o.timeout)
	return append(binary.AppendUvarint(b, o.size), o.invitation[:]...)
}

func (t ticket) request(as wire.Type) []byte { return append([]byte{byte(as)}, t[:]...) }

func decodeOffer(r *codec.Reader) (o offer, err error) {
	r.Fill(o.ticket[:])
	if Form(r.Byte()) != Flat {
		r.Fail("unknown form of receipt")
	}
	o.timeout, o.size = r.Byte(), r.Uvarint()
	r.Fill(o.invitation[:])
	return o, r.Finish()
}

// A manifest lists a batch's keys, and where to get each.
type manifest struct {
	// sources[0] stands for the sender, and is not sent.
	sources []transport.Contact
	entries []entry
}

type entry struct {
	key    item.Key
	place  uint16 // in the manifest
	source uint8
	// long says that the item may not fit an ordinary reply to a pull.
	long bool
}

func (m manifest) encode() []byte {
	b := binary.AppendUvarint(make([]byte, 0, (len(m.sources)+len(m.entries))*entryBytes), uint64(len(m.sources)-1))
	for i := 1; i < len(m.sources); i++ {
		b = wire.AppendContacts(b, m.sources[i:i+1])
	}
	for _, e := range m.entries {
		code := 2 * uint64(e.source)
		if e.long {
			code++
		}
		b = binary.AppendUvarint(wire.AppendKey(b, e.key), code)
	}
	return b
}

func decodeManifest(b []byte, sender transport.Contact) (manifest, error) {
	r := codec.NewReader(b)
	m := manifest{sources: []transport.Contact{sender}}
	for i := range r.Int(MaxSources) {
		if m.sources = wire.ReadContacts(r, m.sources); len(m.sources) != i+2 {
			r.Fail("a source is not one contact")
		}
	}
	m.entries = make([]entry, 0, min(r.Len()/entryBytes, MaxKeys))
	for r.Len() > 0 {
		key, code := wire.ReadKey(r), r.Int(2*len(m.sources)-1)
		if m.entries = append(m.entries, entry{key, uint16(len(m.entries)), uint8(code / 2), code%2 == 1}); len(m.entries) > MaxKeys {
			r.Fail("too many keys")
		}
	}
	return m, r.Finish()
}

// encodePull returns a request to a peer for items.
func encodePull(entries []entry) []byte {
	b := []byte{byte(TypePull)}
	for _, e := range entries {
		b = wire.AppendKey(b, e.key)
	}
	return b
}

// encodePick returns a request to the sender for items, which has a bit for each entry of the manifest.
func encodePick(entries []entry) []byte {
	picked := newBitmap(int(entries[len(entries)-1].place) + 1)
	for _, e := range entries {
		picked.set(int(e.place))
	}
	return append([]byte{byte(TypePull)}, picked...)
}

// DecodePull returns the keys that a pull asks for.
func DecodePull(body []byte) (keys []item.Key, err error) {
	r := wire.OpenRequest(body, TypePull)
	for r.Len() > 0 {
		if keys = append(keys, wire.ReadKey(r)); len(keys) > pullKeys {
			r.Fail("too many keys")
		}
	}
	return keys, r.Finish()
}

// An answer is the reply to an offer that was not refused.
type answer struct {
	signature [ed25519.SignatureSize]byte
	// held has a bit for each entry of the manifest, and poor for each source.
	held, poor bitmap
}

func (a answer) encode() []byte {
	return append(append(append([]byte{0}, a.signature[:]...), a.held...), a.poor...)
}

func decodeAnswer(reply []byte, m manifest) (answer, error) {
	r := codec.NewReader(reply)
	if refusal := readRefusal(r); refusal != nil {
		return answer{}, refusal
	}
	var a answer
	r.Fill(a.signature[:])
	a.held, a.poor = r.Take(bitmapBytes(len(m.entries))), r.Take(bitmapBytes(len(m.sources)))
	return a, r.Finish()
}

// A bitmap has element i in bit i%8 of byte i/8.
type bitmap []byte

func bitmapBytes(n int) int     { return (n + 7) / 8 }
func newBitmap(n int) bitmap    { return make(bitmap, bitmapBytes(n)) }
func (b bitmap) set(i int)      { b[i/8] |= 1 << (i % 8) }
func (b bitmap) has(i int) bool { return b[i/8]>>(i%8)&1 == 1 }
