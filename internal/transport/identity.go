package transport

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/binary"
	"fmt"
	"net/netip"
	"strconv"

	"filippo.io/edwards25519"
)

// A PublicKey is the Ed25519 key by which a peer proves who it is.
type PublicKey [ed25519.PublicKeySize]byte

// An ID is a peer's place in the XOR space: the first 8 bytes of its key's SHA-256.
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

// A secret is known only to one caller and one peer.
type secret [32]byte

// exchangeKey returns the X25519 key that corresponds to an Ed25519 key.
func exchangeKey(key ed25519.PrivateKey) *ecdh.PrivateKey {
	scalar := sha512.Sum512(key.Seed())
	k, err := ecdh.X25519().NewPrivateKey(scalar[:32])
	if err != nil {
		panic(err) // every 32-byte string is a key
	}
	return k
}

// montgomery returns the X25519 form of the key.
func (k PublicKey) montgomery() ([]byte, error) {
	p, err := new(edwards25519.Point).SetBytes(k[:])
	if err != nil {
		return nil, err
	}
	return p.BytesMontgomery(), nil
}

// agree derives the secret between own and remote, of which one is the X25519
// form of peer. The peer's Ed25519 key is hashed in, because two Ed25519 keys
// have each X25519 form.
func agree(own *ecdh.PrivateKey, remote []byte, peer PublicKey) (secret, error) {
	pub, err := ecdh.X25519().NewPublicKey(remote)
	if err != nil {
		return secret{}, err
	}
	shared, err := own.ECDH(pub)
	if err != nil {
		return secret{}, err
	}
	return sha256.Sum256(append(append([]byte("tracewell transport 1"), shared...), peer[:]...)), nil
}

// replyCipher returns the cipher for one reply. It depends on the request, so
// a reply cannot be passed off as the answer to another, and on the peer's
// fresh salt, so no key serves two replies.
func (s secret) replyCipher(call callID, salt uint64, request [sha256.Size]byte) cipher.AEAD {
	var in [80]byte
	copy(in[:], s[:])
	copy(in[32:], request[:])
	binary.BigEndian.PutUint64(in[64:], uint64(call))
	binary.BigEndian.PutUint64(in[72:], salt)
	key := sha256.Sum256(in[:])
	block, err := aes.NewCipher(key[:16])
	if err != nil {
		panic(err) // the length is right
	}
	aead, err := cipher.NewGCM(block)
	if err != nil {
		panic(err) // AES has the block size that GCM needs
	}
	return aead
}
