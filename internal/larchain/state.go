package larchain

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/holiman/uint256"

	"github.com/larchain/tracewell/internal/base/codec"
)

// MaxValueSize bounds the value under any state key.
const MaxValueSize = binary.MaxVarintLen64 + 1 + 32 + 32

// A Key names one entry of the state: an account, or a slot of its storage.
type Key struct {
	Address Address
	IsSlot  bool
	Slot    Hash
}

// AccountKey returns the key of an account.
func AccountKey(a Address) Key { return Key{Address: a} }

// SlotKey returns the key of a storage slot.
func SlotKey(a Address, slot Hash) Key { return Key{a, true, slot} }

// Path returns the key's place in the state tree: the SHA-256 of the address,
// followed by the slot if it names one.
func (k Key) Path() Hash {
	if !k.IsSlot {
		return sha256.Sum256(k.Address[:])
	}
	var key [len(k.Address) + len(k.Slot)]byte
	return sha256.Sum256(append(append(key[:0], k.Address[:]...), k.Slot[:]...))
}

func (k Key) String() string {
	if k.IsSlot {
		return fmt.Sprintf("slot %v of %v", k.Slot, k.Address)
	}
	return fmt.Sprintf("account %v", k.Address)
}

// A Write gives a key a new value. An empty value removes the key.
type Write struct {
	Key   Key
	Value []byte
}

// An Account is what the state holds for an address. The zero Account is the
// same as none.
type Account struct {
	Nonce   uint64
	Balance uint256.Int
	// CodeHash is the code's SHA-256, or zero for an account without code.
	CodeHash Hash
}

// Value returns the account as the state tree holds it: empty for the zero Account.
func (a Account) Value() []byte {
	if a == (Account{}) {
		return nil
	}
	b := binary.AppendUvarint(make([]byte, 0, MaxValueSize), a.Nonce)
	b = appendAmount(b, &a.Balance)
	if a.CodeHash != (Hash{}) {
		b = append(b, a.CodeHash[:]...)
	}
	return bytes.Clone(b)
}

// ParseAccount is the inverse of [Account.Value].
func ParseAccount(value []byte) (Account, error) {
	if len(value) == 0 {
		return Account{}, nil
	}
	r := codec.NewReader(value)
	a := Account{Nonce: r.Uvarint(), Balance: readAmount(r)}
	if r.Len() > 0 {
		if a.CodeHash = r.Hash(); a.CodeHash == (Hash{}) {
			r.Fail("zero code hash")
		}
	}
	if a == (Account{}) {
		r.Fail("empty account")
	}
	return a, r.Finish()
}

// SlotValue returns a storage word as the state tree holds it: without leading
// zero bytes, and so empty for zero.
func SlotValue(word Hash) []byte {
	return append([]byte(nil), bytes.TrimLeft(word[:], "\x00")...)
}

// ParseSlot is the inverse of [SlotValue].
func ParseSlot(value []byte) (word Hash, err error) {
	if len(value) > len(word) || len(value) > 0 && value[0] == 0 {
		return word, fmt.Errorf("%w: storage value", codec.ErrMalformed)
	}
	copy(word[len(word)-len(value):], value)
	return word, nil
}
