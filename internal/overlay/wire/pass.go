package wire

import (
	"encoding/binary"
	"net/netip"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
)

// MaxPassedHave is the most blobs that a read with a warrant can name. That many fit a [Pass].
const MaxPassedHave = 228

func appendWarrant(b []byte, t *transport.Warrant, place hint.Place) []byte {
	b = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(append(b, t.Key[:]...), t.Call), t.Made)
	return hint.Hint{Place: place}.Append(append(b, t.Signature[:]...))
}

func readWarrant(r *codec.Reader) (*transport.Warrant, hint.Place) {
	t := &transport.Warrant{}
	r.Fill(t.Key[:])
	t.Call, t.Made = r.Uint64(), r.Uint32()
	r.Fill(t.Signature[:])
	h := hint.Read(r)
	if h != (hint.Hint{Place: h.Place}) {
		r.Fail("more than a place")
	}
	return t, h.Place
}

// Terms returns what the warrant of a locator's read signs.
func (q Read) Terms() []byte {
	return hint.Hint{Place: q.Place}.Append(Read{Key: q.Key, Known: q.Known, To: 1, Have: q.Have}.Encode())
}

// Bundle returns the read that the warrant of a locator's read stands for.
func (q Read) Bundle(block uint64, parts int) Read {
	return Read{Key: item.BundleKey(block), Known: q.Known, To: parts, Describe: parts, Have: q.Have}
}

// A Pass takes a client's read of a locator, which has a warrant, from that locator's holder to a holder of its block.
type Pass struct {
	Client netip.AddrPort
	Block  uint64
	Read   Read
	// StandBy asks only for a challenge. The read then needs no blobs.
	StandBy bool
}

func (p Pass) kind() Type {
	if p.StandBy {
		return TypeStandBy
	}
	return TypePass
}

// Encode returns the request.
func (p Pass) Encode() []byte {
	ip := p.Client.Addr().As16()
	b := binary.BigEndian.AppendUint16(append([]byte{byte(p.kind())}, ip[:]...), p.Client.Port())
	return append(binary.AppendUvarint(b, p.Block), p.Read.Encode()...)
}

// DecodePass reads a request.
func DecodePass(body []byte) (p Pass, err error) {
	p.StandBy = len(body) > 0 && Type(body[0]) == TypeStandBy
	r := OpenRequest(body, p.kind())
	var ip [16]byte
	r.Fill(ip[:])
	p.Client, p.Block = netip.AddrPortFrom(netip.AddrFrom16(ip).Unmap(), r.Uint16()), r.Uvarint()
	if r.Err() != nil {
		return p, r.Err()
	}
	if p.Read, err = DecodeRead(r.Take(r.Len())); err == nil && p.Read.Warrant == nil {
		r.Fail("no warrant")
		err = r.Err()
	}
	return p, err
}
