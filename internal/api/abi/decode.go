package abi

import (
	"bytes"
	"strconv"
	"strings"

	"github.com/holiman/uint256"

	"github.com/larchain/tracewell/internal/larchain"
)

// An Arg is one decoded value.
type Arg struct {
	Name string `json:"name"`
	Type string `json:"type"`
	// Value is safe to print: strings are quoted, with control characters escaped.
	Value string `json:"value"`
}

// A decoder reads values from data that anyone may have made up.
type decoder struct {
	// budget is the bytes that may still be read. Offsets can point at the same
	// bytes again and again, and would otherwise make a short input endless.
	budget int
	failed bool
	read   []bool // of each byte of the input
}

// decode returns the values of a tuple, or false if data is no encoding of it. Bytes that are
// part of no value are allowed, as Solidity allows them, and are returned as extra.
func decode(params []param, data []byte) (args []Arg, extra larchain.Bytes, ok bool) {
	d := decoder{budget: 2 * len(data), read: make([]bool, len(data))}
	args = make([]Arg, len(params))
	at := 0
	for i, p := range params {
		args[i] = Arg{p.name, p.typ.name, d.member(p.typ, data, at)}
		at += p.typ.head
	}
	if d.failed {
		return nil, nil, false
	}
	for i, read := range d.read {
		if !read {
			extra = append(extra, data[i])
		}
	}
	return args, extra, true
}

// take reads from data, which is always an end of the whole input.
func (d *decoder) take(data []byte, at, n int) []byte {
	if d.budget -= n; d.failed || d.budget < 0 || at+n > len(data) {
		d.failed = true
		return make([]byte, wordSize)
	}
	d.markRead(data, at, n)
	return data[at : at+n]
}

func (d *decoder) markRead(data []byte, at, n int) {
	for i := range n {
		d.read[len(d.read)-len(data)+at+i] = true
	}
}

// padded reads a length, that many bytes, and the zeros that fill their last word.
func (d *decoder) padded(data []byte) []byte {
	value := d.take(data, wordSize, d.count(data, 0))
	if end := wordSize + len(value); !d.failed {
		padding := data[end:min(len(data), end+(-end&(wordSize-1)))]
		if len(bytes.TrimLeft(padding, "\x00")) == 0 {
			d.markRead(data, end, len(padding))
		}
	}
	return value
}

// count reads an offset or a length, which cannot pass the length of data.
func (d *decoder) count(data []byte, at int) int {
	n := new(uint256.Int).SetBytes(d.take(data, at, wordSize))
	if d.require(!n.GtUint64(uint64(len(data)))); d.failed {
		return 0
	}
	return int(n.Uint64())
}

func (d *decoder) require(ok bool) { d.failed = d.failed || !ok }

// member reads the value whose head lies at an offset in its tuple.
func (d *decoder) member(t *valueType, tuple []byte, at int) string {
	if t.dynamic {
		at = d.count(tuple, at)
	}
	if d.require(at+wordSize <= len(tuple)); d.failed {
		return ""
	}
	data := tuple[at:]
	switch t.kind {
	case kindBytes:
		return larchain.Bytes(d.padded(data)).String()
	case kindString:
		return strconv.Quote(string(d.padded(data)))
	case kindArray:
		return d.list(t.elem, t.size, data)
	case kindSlice:
		return d.list(t.elem, d.count(data, 0), data[wordSize:])
	case kindTuple:
		return d.tuple(t.fields, data)
	}
	return d.word(t, d.take(data, 0, wordSize))
}

func (d *decoder) list(elem *valueType, n int, data []byte) string {
	var values []string
	for i := 0; i < n && !d.failed; i++ {
		values = append(values, d.member(elem, data, i*elem.head))
	}
	return "[" + strings.Join(values, ", ") + "]"
}

func (d *decoder) tuple(fields []param, data []byte) string {
	values := make([]string, len(fields))
	at := 0
	for i, f := range fields {
		if values[i] = d.member(f.typ, data, at); f.name != "" {
			values[i] = f.name + ": " + values[i]
		}
		at += f.typ.head
	}
	return "(" + strings.Join(values, ", ") + ")"
}

// word reads a value of one word. Wrong padding fails, so that a selector which
// fits by chance does not hide bytes.
func (d *decoder) word(t *valueType, w []byte) string {
	n := new(uint256.Int).SetBytes(w)
	switch t.kind {
	case kindAddress:
		d.require(n.ByteLen() <= len(larchain.Address{}))
		return larchain.Address(n.Bytes20()).String()
	case kindBool:
		d.require(n.LtUint64(2))
		return strconv.FormatBool(!n.IsZero())
	case kindFixedBytes:
		d.require(len(bytes.TrimRight(w, "\x00")) <= t.size)
		return larchain.Bytes(w[:t.size]).String()
	case kindInt:
		d.require(new(uint256.Int).ExtendSign(n, uint256.NewInt(uint64(t.size-1))).Eq(n))
		if n.Sign() < 0 {
			return "-" + decimal(n.Neg(n), t.places)
		}
		return decimal(n, t.places)
	}
	d.require(n.ByteLen() <= t.size)
	return decimal(n, t.places)
}

// decimal writes a number with its last digits after a point.
func decimal(n *uint256.Int, places int) string {
	digits := n.Dec()
	if places == 0 {
		return digits
	}
	digits = strings.Repeat("0", max(0, places+1-len(digits))) + digits
	return digits[:len(digits)-places] + "." + digits[len(digits)-places:]
}
