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
	for _, v4 := range [...]bool{true, false} {
		n := 0
		for _, c := range contacts {
			if c.Addr.Addr().Is4() == v4 {
				n++
			}
		}
		b = binary.AppendUvarint(b, uint64(n))
		for _, c := range contacts {
			if c.Addr.Addr().Is4() != v4 {
				continue
			}
			b = binary.BigEndian.AppendUint64(b, uint64(c.ID))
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
	for _, ipSize := range [...]int{4, 16} {
		count := r.Count(8 + ipSize + 2)
		dst = slices.Grow(dst, count)
		for range count {
			id := transport.ID(r.Uint64())
			ip, _ := netip.AddrFromSlice(r.Take(ipSize))
			dst = append(dst, transport.Contact{ID: id, Addr: netip.AddrPortFrom(ip.Unmap(), r.Uint16())})
		}
	}
	return dst
}

// AppendEntries appends a list of contacts, and then their hints in the same order.
func AppendEntries(b []byte, entries []hint.Entry) []byte {
	contacts := make([]transport.Contact, len(entries))
	for i, e := range entries {
		contacts[i] = e.Contact
	}
	const usualEntry = 8 + 4 + 2 + hint.Size
	b = AppendContacts(slices.Grow(b, len(entries)*usualEntry+2*binary.MaxVarintLen16), contacts)
	for _, v4 := range [...]bool{true, false} {
		for _, e := range entries {
			if e.Addr.Addr().Is4() == v4 {
				b = e.Append(b)
			}
		}
	}
	return b
}

// ReadEntries appends to dst the entries that [AppendEntries] wrote. A list that
// ends its message may leave the hints out.
func ReadEntries(r *codec.Reader, dst []hint.Entry) []hint.Entry {
	contacts := ReadContacts(r, nil)
	hinted := r.Len() > 0
	dst = slices.Grow(dst, len(contacts))
	for _, c := range contacts {
		e := hint.Entry{Contact: c}
		if hinted {
			e.Hint = hint.Read(r)
		}
		dst = append(dst, e)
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
