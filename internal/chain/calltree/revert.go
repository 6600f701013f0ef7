package calltree

import (
	"bytes"

	"github.com/holiman/uint256"
)

// The selectors of Solidity's Error(string) and Panic(uint256).
const (
	errorSelector = "\x08\xc3\x79\xa0"
	panicSelector = "\x4e\x48\x7b\x71"
)

// panics has the text that geth prints for each of Solidity's panic codes.
var panics = map[uint256.Int]string{
	{0x00}: "generic panic",
	{0x01}: "assert(false)",
	{0x11}: "arithmetic underflow or overflow",
	{0x12}: "division or modulo by zero",
	{0x21}: "enum overflow",
	{0x22}: "invalid encoded storage byte array accessed",
	{0x31}: "out-of-bounds array access; popping on an empty array",
	{0x32}: "out-of-bounds access of an array or bytesN",
	{0x41}: "out of memory",
	{0x51}: "uninitialized function",
}

// RevertReason returns the text of an Error or a Panic, and otherwise nothing.
func RevertReason(output []byte) string {
	if args, ok := bytes.CutPrefix(output, []byte(errorSelector)); ok {
		offset, ok := sizeAt(args, 0, len(args))
		if !ok {
			return ""
		}
		size, ok := sizeAt(args, offset, len(args)-offset-32)
		if !ok {
			return ""
		}
		return string(args[offset+32:][:size])
	}
	if args, ok := bytes.CutPrefix(output, []byte(panicSelector)); ok && len(args) >= 32 {
		code := new(uint256.Int).SetBytes32(args)
		if text, ok := panics[*code]; ok {
			return text
		}
		return "unknown panic code: " + code.Hex()
	}
	return ""
}

// sizeAt returns the word at offset, if args holds it and it is at most limit.
func sizeAt(args []byte, offset, limit int) (int, bool) {
	if offset+32 > len(args) {
		return 0, false
	}
	word := new(uint256.Int).SetBytes32(args[offset:])
	return int(word.Uint64()), !word.GtUint64(uint64(limit))
}
