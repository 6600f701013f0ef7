package chain

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"strconv"

	"github.com/holiman/uint256"
)

// An Address names an account. Its text is 0x and 40 hex digits.
type Address [20]byte

// A Hash is a digest, a log topic, or a storage slot's name or value. Its text
// is 0x and 64 hex digits.
type Hash [32]byte

// Bytes is a byte string whose text is 0x and hex digits.
type Bytes []byte

// A Quantity is a number whose text is 0x and hex digits without leading zeros.
type Quantity uint64

// An Amount is a [Quantity] of 256 bits.
type Amount uint256.Int

// Word returns the amount's 32 bytes, as a slot's name or value.
func (a Amount) Word() Hash { return (*uint256.Int)(&a).Bytes32() }

// MarshalText implements [encoding.TextMarshaler].
func (a Amount) MarshalText() ([]byte, error) { return []byte((*uint256.Int)(&a).Hex()), nil }

// UnmarshalText reads 0x and up to 64 hex digits.
func (a *Amount) UnmarshalText(text []byte) error {
	var word Hash
	digits, prefixed := cutHexPrefix(text)
	if !prefixed || len(digits) == 0 || word.UnmarshalText(fmt.Appendf(nil, "0x%064s", digits)) != nil {
		return fmt.Errorf("%.40q is not 0x and a hex number of up to 256 bits", text)
	}
	(*uint256.Int)(a).SetBytes32(word[:])
	return nil
}

// AppendHex appends 0x and the hex digits of v.
func AppendHex(b, v []byte) []byte { return hex.AppendEncode(append(b, "0x"...), v) }

// AppendQuantity appends the text of a [Quantity].
func AppendQuantity(b []byte, v uint64) []byte { return strconv.AppendUint(append(b, "0x"...), v, 16) }

func (a Address) String() string { return string(AppendHex(nil, a[:])) }
func (h Hash) String() string    { return string(AppendHex(nil, h[:])) }
func (b Bytes) String() string   { return string(AppendHex(nil, b)) }

// MarshalText implements [encoding.TextMarshaler].
func (a Address) MarshalText() ([]byte, error) { return AppendHex(nil, a[:]), nil }

// MarshalText implements [encoding.TextMarshaler].
func (h Hash) MarshalText() ([]byte, error) { return AppendHex(nil, h[:]), nil }

// MarshalText implements [encoding.TextMarshaler].
func (b Bytes) MarshalText() ([]byte, error) { return AppendHex(nil, b), nil }

// MarshalText implements [encoding.TextMarshaler].
func (q Quantity) MarshalText() ([]byte, error) { return AppendQuantity(nil, uint64(q)), nil }

// UnmarshalText reads 40 hex digits in either case, with or without 0x.
func (a *Address) UnmarshalText(text []byte) error { return parseFixed(a[:], text, "an address") }

// UnmarshalText reads 64 hex digits in either case, with or without 0x.
func (h *Hash) UnmarshalText(text []byte) error { return parseFixed(h[:], text, "a hash") }

// UnmarshalText reads hex digits in either case, with or without 0x.
func (b *Bytes) UnmarshalText(text []byte) error {
	digits, err := hexDigits(text)
	if err != nil {
		return err
	}
	if len(digits)%2 != 0 {
		return fmt.Errorf("bytes need an even number of hex digits, not %d", len(digits))
	}
	*b, err = hex.AppendDecode(Bytes{}, digits)
	return err
}

// UnmarshalText reads 0x and hex digits. The prefix is required, since "10"
// would otherwise be sixteen.
func (q *Quantity) UnmarshalText(text []byte) error {
	digits, prefixed := cutHexPrefix(text)
	v, err := strconv.ParseUint(string(digits), 16, 64)
	if !prefixed || err != nil {
		return fmt.Errorf("%.40q is not 0x and a hex number of up to 64 bits", text)
	}
	*q = Quantity(v)
	return nil
}

func parseFixed(dst, text []byte, what string) error {
	digits, err := hexDigits(text)
	if err != nil {
		return err
	}
	if len(digits) != 2*len(dst) {
		return fmt.Errorf("%s has %d hex digits, not %d", what, 2*len(dst), len(digits))
	}
	_, err = hex.Decode(dst, digits)
	return err
}

func hexDigits(text []byte) ([]byte, error) {
	digits, _ := cutHexPrefix(text)
	if rest := bytes.TrimLeft(digits, "0123456789abcdefABCDEF"); len(rest) > 0 {
		return nil, fmt.Errorf("%.1q is not a hex digit", rest)
	}
	return digits, nil
}

func cutHexPrefix(text []byte) (digits []byte, found bool) {
	text = bytes.TrimSpace(text)
	if len(text) >= 2 && text[0] == '0' && (text[1] == 'x' || text[1] == 'X') {
		return text[2:], true
	}
	return text, false
}
