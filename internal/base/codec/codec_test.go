package codec_test

import (
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/larchain/tracewell/internal/base/codec"
)

// Every format relies on this: what a Reader accepts has no other encoding.
func FuzzOneEncoding(f *testing.F) {
	f.Add([]byte{0xac, 0x02, 1, 'x', 0, 7})
	f.Add([]byte{0x80, 0x00, 0, 0, 7})
	f.Add([]byte{1, 9, 'x'})
	f.Fuzz(func(t *testing.T, in []byte) {
		r := codec.NewReader(in)
		out := binary.BigEndian.AppendUint16(codec.AppendBytes(binary.AppendUvarint(nil, r.Uvarint()), r.Bytes()), r.Uint16())
		if accepted := r.Finish() == nil; accepted != bytes.Equal(in, out) {
			t.Errorf("% x reads as % x, and accepted = %v", in, out, accepted)
		}
	})
}
