package routing

import (
	"encoding/binary"
	"net/netip"

	"github.com/larchain/tracewell/internal/codec"
	"github.com/larchain/tracewell/internal/transport"
	"github.com/larchain/tracewell/internal/wire"
)

// A bucket is the contacts whose identities have one first byte, which it
// leaves out. It is empty, or a count of those on IPv4, and then they and those
// on IPv6, each as the rest of its identity, its address and its port.
type bucket []byte

const (
	idRest = 8 - bucketBits/8
	// packedSize is what a contact on IPv4 takes in a bucket.
	packedSize = idRest + 4 + 2
)

func (b bucket) len() int {
	if len(b) == 0 {
		return 0
	}
	v4 := int(binary.BigEndian.Uint16(b))
	return v4 + (len(b)-2-v4*packedSize)/(packedSize+16-4)
}

// pack appends contacts to an empty bucket.
func (b bucket) pack(contacts []transport.Contact) bucket {
	if len(contacts) == 0 {
		return b
	}
	var v6 []byte
	b = append(b, 0, 0)
	for _, c := range contacts {
		var id [8]byte
		binary.BigEndian.PutUint64(id[:], uint64(c.ID))
		if ip := c.Addr.Addr().As16(); c.Addr.Addr().Is4() {
			b = binary.BigEndian.AppendUint16(append(append(b, id[8-idRest:]...), ip[12:]...), c.Addr.Port())
		} else {
			v6 = binary.BigEndian.AppendUint16(append(append(v6, id[8-idRest:]...), ip[:]...), c.Addr.Port())
		}
	}
	binary.BigEndian.PutUint16(b, uint16((len(b)-2)/packedSize))
	return append(b, v6...)
}

// unpack appends to dst the contacts of the bucket for a first byte, up to any that is cut short.
func (b bucket) unpack(dst []transport.Contact, first int) []transport.Contact {
	if len(b) < 2 {
		return dst
	}
	id := [8]byte{byte(first)}
	for v4, b := int(binary.BigEndian.Uint16(b)), b[2:]; ; v4-- {
		size := packedSize
		if v4 <= 0 {
			size += 16 - 4
		}
		if len(b) < size {
			return dst
		}
		copy(id[8-idRest:], b)
		ip, _ := netip.AddrFromSlice(b[idRest : size-2])
		dst = append(dst, transport.Contact{
			ID: transport.ID(binary.BigEndian.Uint64(id[:])), Addr: netip.AddrPortFrom(ip.Unmap(), binary.BigEndian.Uint16(b[size-2:])),
		})
		b = b[size:]
	}
}

// Append appends all of the table's contacts, as it keeps them.
func (t *Table) Append(b []byte) []byte {
	t.mu.RLock()
	defer t.mu.RUnlock()
	for _, packed := range t.buckets {
		b = codec.AppendBytes(b, packed)
	}
	return b
}

// Load merges into the table what [Table.Append] wrote.
func (t *Table) Load(r *codec.Reader) {
	var contacts []transport.Contact
	for first := range t.buckets {
		contacts = bucket(r.Bytes()).unpack(contacts[:0], first)
		t.Merge(wire.SliceOf(uint64(first)<<(64-bucketBits), bucketBits), contacts)
	}
}
