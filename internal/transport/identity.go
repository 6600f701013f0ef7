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
	"slices"
	"strconv"
	"sync"

	"filippo.io/edwards25519"

	"github.com/larchain/tracewell/internal/recent"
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

// An exchange agrees on secrets under the X25519 form of an Ed25519 key.
type exchange struct {
	private *ecdh.PrivateKey
	public  [32]byte

	mu sync.Mutex
	// shared is by the other side's key, and serves calls in both directions.
	shared *recent.Map[[32]byte, [32]byte]
}

func newExchange(key ed25519.PrivateKey, remembered int) *exchange {
	scalar := sha512.Sum512(key.Seed())
	k, err := ecdh.X25519().NewPrivateKey(scalar[:32])
	if err != nil {
		panic(err) // every 32-byte string is a key
	}
	return &exchange{private: k, public: [32]byte(k.PublicKey().Bytes()), shared: recent.New[[32]byte, [32]byte](remembered)}
}

// montgomery returns the X25519 form of the key.
func (k PublicKey) montgomery() ([32]byte, error) {
	p, err := new(edwards25519.Point).SetBytes(k[:])
	if err != nil {
		return [32]byte{}, err
	}
	return [32]byte(p.BytesMontgomery()), nil
}

// agree derives the secret between x and remote, of which one is the X25519
// form of peer. The peer's Ed25519 key is hashed in, because two Ed25519 keys
// have each X25519 form.
func (x *exchange) agree(remote [32]byte, peer PublicKey) (secret, error) {
	x.mu.Lock()
	shared, known := x.shared.Get(remote)
	x.mu.Unlock()
	if !known {
		pub, err := ecdh.X25519().NewPublicKey(remote[:])
		if err != nil {
			return secret{}, err
		}
		product, err := x.private.ECDH(pub)
		if err != nil {
			return secret{}, err
		}
		shared = [32]byte(product)
		x.mu.Lock()
		x.shared.Put(remote, shared)
		x.mu.Unlock()
	}
	return sha256.Sum256(slices.Concat([]byte("tracewell transport 1"), shared[:], peer[:])), nil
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
