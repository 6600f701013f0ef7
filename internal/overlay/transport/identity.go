package transport

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"strconv"
	"sync"

	"filippo.io/edwards25519"
	"github.com/cloudflare/circl/dh/x25519"

	"github.com/larchain/tracewell/internal/base/recent"
)

// A PublicKey is the Ed25519 key by which a peer proves who it is.
type PublicKey [ed25519.PublicKeySize]byte

// An ID is a peer's place in the XOR space: the first 8 bytes of its key's SHA-256.
// A second key with a given ID can be found, so blame belongs to keys and not to IDs.
type ID uint64

// ID returns the place of the key's owner.
func (k PublicKey) ID() ID {
	sum := sha256.Sum256(k[:])
	return ID(binary.BigEndian.Uint64(sum[:]))
}

func (id ID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// MarshalText returns the ID as 16 hexadecimal digits.
func (id ID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText reads what MarshalText wrote.
func (id *ID) UnmarshalText(text []byte) error {
	v, err := strconv.ParseUint(string(text), 16, 64)
	*id = ID(v)
	return err
}

// A Contact says where a peer is thought to be. A call to a Contact whose ID
// is zero takes a reply from any peer at the address.
type Contact struct {
	ID   ID             `json:"id"`
	Addr netip.AddrPort `json:"addr"`
}

func (c Contact) String() string { return c.ID.String() + "@" + c.Addr.String() }

// Each key is derived under a label of its own.
const (
	labelSecret = "tracewell transport 2 secret"
	labelReply  = "tracewell transport 2 reply"
	labelToken  = "tracewell transport 2 token"
)

// A secret is known only to the owners of two keys, and serves calls in both directions.
type secret [32]byte

// An exchange agrees on secrets under the X25519 form of an Ed25519 key. That is most of
// what a stranger's short call costs, and CIRCL takes two thirds of the standard library's time.
type exchange struct {
	private, public x25519.Key

	mu      sync.Mutex
	secrets *recent.Map[[32]byte, secret] // by the other side's whole X25519 key
}

func newExchange(key ed25519.PrivateKey, remembered int) *exchange {
	scalar := sha512.Sum512(key.Seed())
	x := &exchange{private: x25519.Key(scalar[:]), secrets: recent.New[[32]byte, secret](remembered)}
	x25519.KeyGen(&x.public, &x.private)
	return x
}

// agreeWithPeer returns the secret that is shared with the owner of an Ed25519 key.
func (x *exchange) agreeWithPeer(key PublicKey) (secret, error) {
	p, err := new(edwards25519.Point).SetBytes(key[:])
	if err != nil {
		return secret{}, err
	}
	return x.agree(x25519.Key(p.BytesMontgomery()))
}

// agree returns the secret that is shared with the owner of an X25519 key.
func (x *exchange) agree(remote x25519.Key) (secret, error) {
	x.mu.Lock()
	shared, known := x.secrets.Get(remote)
	x.mu.Unlock()
	if known {
		return shared, nil
	}
	var product x25519.Key
	if !x25519.Shared(&product, &x.private, &remote) {
		return secret{}, errors.New("a key of low order")
	}
	shared = secret(must(hkdf.Extract(sha256.New, product[:], []byte(labelSecret))))
	x.mu.Lock()
	defer x.mu.Unlock()
	x.secrets.Put(remote, shared)
	return shared, nil
}

// replyCipher returns the cipher for one reply. It depends on the peer's Ed25519 key,
// as two of those have each X25519 form; on the request, so a reply cannot be passed off
// as the answer to another; and on the peer's fresh salt, so no key serves two replies.
// The derivation is the one-step one of NIST SP 800-56C, which is a single hash.
func (s secret) replyCipher(peer PublicKey, request [sha256.Size]byte, call callID, salt uint64) cipher.AEAD {
	in := append(binary.BigEndian.AppendUint32(make([]byte, 0, 160), 1), s[:]...)
	in = append(append(append(in, labelReply...), peer[:]...), request[:]...)
	key := sha256.Sum256(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(in, uint64(call)), salt))
	return must(cipher.NewGCM(must(aes.NewCipher(key[:16]))))
}

// must is for primitives that fail only when given a key of the wrong length.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
