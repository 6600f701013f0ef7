package routing

import (
	"encoding/binary"
	"iter"
	"net/netip"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
)

// A bucket is the entries whose identities have one first byte, which it leaves
// out. It is empty, or a count of those on IPv4, and then their records and
// those of the ones on IPv6.
type bucket []byte

// A record is the rest of an identity, a hint, a port and an IP address.
type record []byte

const (
	idRest   = 8 - bucketBits/8
	ipOffset = idRest + hint.Size + 2
	// These are the lengths of records.
	recordV4 = ipOffset + 4
	recordV6 = ipOffset + 16
)

// id returns the identity, which begins with its bucket's number.
func (r record) id(first int) transport.ID {
	return transport.ID(uint64(first)<<(64-bucketBits) | binary.BigEndian.Uint64(r)>>bucketBits)
}

func (r record) hint() []byte { return r[idRest : idRest+hint.Size] }

func (r record) ip() netip.Addr {
	if len(r) == recordV4 {
		return netip.AddrFrom4([4]byte(r[ipOffset:]))
	}
	return netip.AddrFrom16([16]byte(r[ipOffset:])).Unmap()
}

func (r record) contact(first int) transport.Contact {
	return transport.Contact{ID: r.id(first), Addr: netip.AddrPortFrom(r.ip(), binary.BigEndian.Uint16(r[idRest+hint.Size:]))}
}

func (r record) entry(first int) hint.Entry {
	return hint.Entry{Contact: r.contact(first), Hint: hint.From([hint.Size]byte(r.hint()))}
}

func appendRecord(b []byte, e hint.Entry) []byte {
	var id [8]byte
	binary.BigEndian.PutUint64(id[:], uint64(e.ID))
	b = binary.BigEndian.AppendUint16(e.Append(append(b, id[8-idRest:]...)), e.Addr.Port())
	ip := e.Addr.Addr().As16()
	if e.Addr.Addr().Is4() {
		return append(b, ip[12:]...)
	}
	return append(b, ip[:]...)
}

func (b bucket) len() int {
	if len(b) == 0 {
		return 0
	}
	v4 := int(binary.BigEndian.Uint16(b))
	return v4 + (len(b)-2-v4*recordV4)/recordV6
}

// pack appends entries to an empty bucket.
func (b bucket) pack(entries []hint.Entry) bucket {
	if len(entries) == 0 {
		return b
	}
	var v6 []byte
	b = append(b, 0, 0)
	for _, e := range entries {
		if e.Addr.Addr().Is4() {
			b = appendRecord(b, e)
		} else {
			v6 = appendRecord(v6, e)
		}
	}
	binary.BigEndian.PutUint16(b, uint16((len(b)-2)/recordV4))
	return append(b, v6...)
}

// records yields the bucket's records, up to any that is cut short.
func (b bucket) records() iter.Seq[record] {
	return func(yield func(record) bool) {
		if len(b) < 2 {
			return
		}
		for v4, rest := int(binary.BigEndian.Uint16(b)), b[2:]; ; v4-- {
			size := recordV4
			if v4 <= 0 {
				size = recordV6
			}
			if len(rest) < size || !yield(record(rest[:size])) {
				return
			}
			rest = rest[size:]
		}
	}
}

// unpack appends to dst the entries of the bucket for a first byte.
func (b bucket) unpack(dst []hint.Entry, first int) []hint.Entry {
	for r := range b.records() {
		dst = append(dst, r.entry(first))
	}
	return dst
}

// Append appends all of the table's entries, as it keeps them.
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
	var entries []hint.Entry
	for first := range t.buckets {
		entries = bucket(r.Bytes()).unpack(entries[:0], first)
		t.MergeEntries(wire.SliceOf(uint64(first)<<(64-bucketBits), bucketBits), entries)
	}
}
