package transport

import (
	"crypto/ed25519"
	"encoding/binary"
	"net/netip"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/base/codec"
)

const (
	// CertificateLife is how long a certificate is good, and so how long a caller can speak for an address that it has left.
	CertificateLife  = time.Hour
	certificateSize  = 1 + 4 + ed25519.SignatureSize
	labelCertificate = "tracewell transport 2 certificate"
	// doubtAfter refusals in a row are more than one lying or busy peer explains.
	doubtAfter = 2
)

// A Certificate is a notary's word that the owner of a key receives at a host. Every peer can
// check it, where a token is good at only one. It is worth nothing without a [Warrant] that the key has signed.
type Certificate struct {
	Notary    byte   // the first of its key
	Made      uint32 // in seconds since 1970, by the notary's clock
	Signature [ed25519.SignatureSize]byte
}

// Append appends the certificate's encoding.
func (c *Certificate) Append(b []byte) []byte {
	return append(binary.BigEndian.AppendUint32(append(b, c.Notary), c.Made), c.Signature[:]...)
}

// ReadCertificate reads what [Certificate.Append] wrote.
func ReadCertificate(r *codec.Reader) *Certificate {
	c := &Certificate{Notary: r.Byte(), Made: r.Uint32()}
	r.Fill(c.Signature[:])
	return c
}

func (c *Certificate) message(ip netip.Addr, key PublicKey) []byte {
	host := HostOf(ip).Addr().As16()
	return binary.BigEndian.AppendUint32(slices.Concat([]byte(labelCertificate), host[:], key[:]), c.Made)
}

// verify reports whether one of the notaries has signed for a key at the host of ip.
func (c *Certificate) verify(notaries [][32]byte, ip netip.Addr, key PublicKey) bool {
	return slices.ContainsFunc(notaries, func(notary [32]byte) bool {
		return notary[0] == c.Notary && ed25519.Verify(notary[:], c.message(ip, key), c.Signature[:])
	})
}

// Certify signs as a notary. The certificate must be sent to no other address than ip.
func (e *Endpoint) Certify(ip netip.Addr, key PublicKey) *Certificate {
	c := &Certificate{Notary: e.public[0], Made: uint32(stampOf(time.Now()))}
	c.Signature = [ed25519.SignatureSize]byte(ed25519.Sign(e.private, c.message(ip, key)))
	return c
}

// A Family is IPv4 or IPv6. A caller has another address in each, and so another certificate.
type Family uint8

// The families.
const (
	IPv4 Family = iota
	IPv6
	Families = 2
)

// FamilyOf returns the family of an address.
func FamilyOf(ip netip.Addr) Family {
	if ip.Unmap().Is4() {
		return IPv4
	}
	return IPv6
}

// A HeldCertificate is a caller's own certificate, and what peers have made of it. In the zero value, Certificate is nil.
type HeldCertificate struct {
	*Certificate
	// Got is when it came, by the caller's clock.
	Got time.Time
	// Taken is set once a peer has accepted it.
	Taken    bool
	refusals int // since a peer last did
}

// Doubted reports whether peers have been refusing the certificate: its notary may have lied, or the caller may have a new address.
func (h HeldCertificate) Doubted() bool { return h.refusals >= doubtAfter }

// now returns the time by the notary's clock, or by the caller's own without a certificate.
func (h HeldCertificate) now() stamp {
	if h.Certificate == nil {
		return stampOf(time.Now())
	}
	return stamp(h.Made) + stampOf(time.Now()) - stampOf(h.Got)
}

// Hold has the endpoint show a certificate to the peers of one family. A false one costs time, and nothing else.
func (e *Endpoint) Hold(f Family, c *Certificate, got time.Time) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.certificates[f] = HeldCertificate{Certificate: c, Got: got.Round(0)} // the monotonic clock stops while a machine sleeps
}

// Held returns the endpoint's certificate for a family, unless it has expired.
func (e *Endpoint) Held(f Family) HeldCertificate {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.held(f)
}

// held is [Endpoint.Held] for a caller that holds e.mu.
func (e *Endpoint) held(f Family) HeldCertificate {
	if h := e.certificates[f]; time.Since(h.Got) < CertificateLife {
		return h
	}
	return HeldCertificate{}
}

// judgeCertificate takes a peer's word on a certificate.
func (e *Endpoint) judgeCertificate(f Family, c *Certificate, taken bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	switch h := &e.certificates[f]; {
	case h.Certificate != c:
	case taken:
		h.Taken, h.refusals = true, 0
	default:
		h.refusals++
	}
}
