package wire

import (
	"encoding/binary"
	"net/netip"
	"slices"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/transport"
)

// AppendContacts appends a list of contacts: those with IPv4 addresses, at 14
// bytes each, and then the rest, at 26.
func AppendContacts(b []byte, contacts []transport.Contact) []byte {
	return appendList(b, len(contacts), func(i int) *transport.Contact { return &contacts[i] })
}

func appendList(b []byte, length int, at func(int) *transport.Contact) []byte {
	for _, v4 := range [...]bool{true, false} {
		n := 0
		for i := range length {
			if at(i).Addr.Addr().Is4() == v4 {
				n++
			}
		}
		b = binary.AppendUvarint(b, uint64(n))
		for i := 0; n > 0; i++ {
			c := at(i)
			if c.Addr.Addr().Is4() != v4 {
				continue
			}
			b, n = binary.BigEndian.AppendUint64(b, uint64(c.ID)), n-1
			if ip := c.Addr.Addr().As16(); v4 {
				b = append(b, ip[12:]...)
			} else {
				b = append(b, ip[:]...)
			}
			b = binary.BigEndian.AppendUint16(b, c.Addr.Port())
		}
	}
	return b
}

// ReadContacts appends to dst the contacts that [AppendContacts] wrote.
func ReadContacts(r *codec.Reader, dst []transport.Contact) []transport.Contact {
	return readList(r, dst, func(c transport.Contact) transport.Contact { return c })
}

func readList[T any](r *codec.Reader, dst []T, as func(transport.Contact) T) []T {
	for _, ipSize := range [...]int{4, 16} {
		size := 8 + ipSize + 2
		count := r.Count(size)
		dst = slices.Grow(dst, count)
		for c := range slices.Chunk(r.Take(count*size), size) {
			ip, _ := netip.AddrFromSlice(c[8 : 8+ipSize])
			dst = append(dst, as(transport.Contact{
				ID: transport.ID(binary.BigEndian.Uint64(c)), Addr: netip.AddrPortFrom(ip.Unmap(), binary.BigEndian.Uint16(c[8+ipSize:])),
			}))
		}
	}
	return dst
}

// AppendEntries appends a list of contacts, and then their hints in the same order.
func AppendEntries(b []byte, entries []hint.Entry) []byte {
	const usualEntry = 8 + 4 + 2 + hint.Size
	b = slices.Grow(b, len(entries)*usualEntry+2*binary.MaxVarintLen16)
	b = appendList(b, len(entries), func(i int) *transport.Contact { return &entries[i].Contact })
	for _, v4 := range [...]bool{true, false} {
		for i := range entries {
			if e := &entries[i]; e.Addr.Addr().Is4() == v4 {
				b = e.Append(b)
			}
		}
	}
	return b
}

// ReadEntries appends to dst the entries that [AppendEntries] wrote. A list that
// ends its message may leave the hints out.
func ReadEntries(r *codec.Reader, dst []hint.Entry) []hint.Entry {
	first := len(dst)
	if dst = readList(r, dst, func(c transport.Contact) hint.Entry { return hint.Entry{Contact: c} }); r.Len() > 0 {
		for i := first; i < len(dst); i++ {
			dst[i].Hint = hint.Read(r)
		}
	}
	return dst
}

// DecodeEntries reads the reply to a [Nearest] or a [Slice].
func DecodeEntries(reply []byte) ([]hint.Entry, error) {
	r := codec.NewReader(reply)
	entries := ReadEntries(r, nil)
	return entries, r.Finish()
}

// DecodeContacts is [DecodeEntries] for those who have no use for hints.
func DecodeContacts(reply []byte) ([]transport.Contact, error) {
	r := codec.NewReader(reply)
	contacts := ReadContacts(r, nil)
	if r.Len() > 0 {
		r.Take(len(contacts) * hint.Size)
	}
	return contacts, r.Finish()
}

// appendAddr appends one address, which may be the zero one: the length of its
// IP address, and unless that is 0, the IP address and the port.
func appendAddr(b []byte, addr netip.AddrPort) []byte {
	if b = codec.AppendBytes(b, addr.Addr().AsSlice()); !addr.IsValid() {
		return b
	}
	return binary.BigEndian.AppendUint16(b, addr.Port())
}

func readAddr(r *codec.Reader) netip.AddrPort {
	raw := r.Bytes()
	ip, ok := netip.AddrFromSlice(raw)
	if !ok {
		if len(raw) > 0 {
			r.Fail("not an IP address")
		}
		return netip.AddrPort{}
	}
	return netip.AddrPortFrom(ip.Unmap(), r.Uint16())
}

// appendContact appends one contact, which may be the zero one.
func appendContact(b []byte, c transport.Contact) []byte {
	return appendAddr(binary.BigEndian.AppendUint64(b, uint64(c.ID)), c.Addr)
}

func readContact(r *codec.Reader) transport.Contact {
	return transport.Contact{ID: transport.ID(r.Uint64()), Addr: readAddr(r)}
}
