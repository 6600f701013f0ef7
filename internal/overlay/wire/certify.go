package wire

import "github.com/larchain/tracewell/internal/overlay/transport"

// Certify asks a notary for a [transport.Certificate], for a key at the host from which the request comes. That is the reply.
type Certify struct{ Key transport.PublicKey }

// Encode returns the request.
func (c Certify) Encode() []byte { return append([]byte{byte(TypeCertify)}, c.Key[:]...) }

// DecodeCertify reads a request.
func DecodeCertify(body []byte) (Certify, error) {
	r := OpenRequest(body, TypeCertify)
	c := Certify{r.Hash()}
	return c, r.Finish()
}
