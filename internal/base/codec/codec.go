// Package codec reads the binary formats that Tracewell sends and stores.
//
// Integers are big-endian or minimal unsigned varints, so every value has one
// encoding. Writers append with encoding/binary and [AppendBytes].
package codec

import (
	"encoding/binary"
	"errors"
)

// ErrMalformed marks input that does not follow its format.
var ErrMalformed = errors.New("malformed")

// A Reader takes values from the front of a byte string. After its first
// failure it returns zeros, so a decoder checks once, with [Reader.Finish].
// The slices that it returns share the input's memory.
type Reader struct {
	rest []byte
	err  error
}

// NewReader returns a Reader of b.
func NewReader(b []byte) *Reader { return &Reader{rest: b} }

// Fail records that the input is malformed, unless a failure came earlier.
func (r *Reader) Fail(why string) {
	if r.err == nil {
		r.rest, r.err = nil, malformed(why)
	}
}

// malformed is an [ErrMalformed] that costs little to make, since a request is offered to several decoders in turn.
type malformed string

func (m malformed) Error() string { return ErrMalformed.Error() + ": " + string(m) }
func (m malformed) Unwrap() error { return ErrMalformed }

// Err returns the first failure.
func (r *Reader) Err() error { return r.err }

// Finish returns the first failure, or an error if any input is left.
func (r *Reader) Finish() error {
	if len(r.rest) > 0 {
		r.Fail("bytes after the end")
	}
	return r.err
}

// Len returns the number of bytes left.
func (r *Reader) Len() int { return len(r.rest) }

// Take returns the next n bytes, or nil if there are fewer.
func (r *Reader) Take(n int) []byte {
	if n < 0 || n > len(r.rest) {
		r.Fail("cut short")
		return nil
	}
	b := r.rest[:n:n]
	r.rest = r.rest[n:]
	return b
}

// Rest returns all that is left.
func (r *Reader) Rest() []byte { return r.Take(len(r.rest)) }

// Fill copies the next len(dst) bytes to dst.
func (r *Reader) Fill(dst []byte) { copy(dst, r.Take(len(dst))) }

// Hash returns the next 32 bytes.
func (r *Reader) Hash() (h [32]byte) {
	r.Fill(h[:])
	return h
}

// Byte returns the next byte.
func (r *Reader) Byte() byte {
	var b [1]byte
	r.Fill(b[:])
	return b[0]
}

// Uint16 returns the next two bytes as a big-endian number.
func (r *Reader) Uint16() uint16 {
	var b [2]byte
	r.Fill(b[:])
	return binary.BigEndian.Uint16(b[:])
}

// Uint32 returns the next four bytes as a big-endian number.
func (r *Reader) Uint32() uint32 {
	var b [4]byte
	r.Fill(b[:])
	return binary.BigEndian.Uint32(b[:])
}

// Uint64 returns the next eight bytes as a big-endian number.
func (r *Reader) Uint64() uint64 {
	var b [8]byte
	r.Fill(b[:])
	return binary.BigEndian.Uint64(b[:])
}

// Uvarint returns the next varint, which must have no spare bytes.
func (r *Reader) Uvarint() uint64 {
	v, n := binary.Uvarint(r.rest)
	if n <= 0 || n > 1 && r.rest[n-1] == 0 {
		r.Fail("bad varint")
		return 0
	}
	r.rest = r.rest[n:]
	return v
}

// Int returns the next varint, which must be at most limit.
func (r *Reader) Int(limit int) int {
	v := r.Uvarint()
	if limit < 0 || v > uint64(limit) {
		r.Fail("number past its limit")
		return 0
	}
	return int(v)
}

// Count returns the length of a list whose elements take at least size bytes
// each. It fails if they cannot fit, so the result is safe to allocate.
func (r *Reader) Count(size int) int { return r.Int(len(r.rest) / size) }

// Bytes returns a byte string written by [AppendBytes].
func (r *Reader) Bytes() []byte { return r.Take(r.Count(1)) }

// AppendBytes appends the length of v as a varint, and then v.
func AppendBytes(b, v []byte) []byte {
	return append(binary.AppendUvarint(b, uint64(len(v))), v...)
}
