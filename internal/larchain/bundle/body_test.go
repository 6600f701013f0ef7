package bundle

import (
	"bytes"
	"slices"
	"testing"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/larchain"
)

func TestBodyKeepsAnyInput(t *testing.T) {
	for _, size := range []int{0, 1, 31, 32, 33, 68, larchain.MaxInputSize} {
		for _, pattern := range [][]byte{{0}, {1}, {0, 0, 0, 0, 7}} {
			tx := &larchain.Transaction{Nonce: 3, Input: bytes.Repeat(pattern, size)[:size]}
			r := codec.NewReader(appendBody(nil, tx))
			if got := readBody(r); r.Finish() != nil || got.Hash() != tx.Hash() {
				t.Errorf("%d bytes of %x come back changed: %v", size, pattern, r.Err())
			}
		}
	}
}

// These would have the hash of an honest transaction, or be too large to have one.
func TestBodyHasOneEncoding(t *testing.T) {
	bare := new(larchain.Transaction).Append(nil)
	for name, body := range map[string][]byte{
		"word left unpacked": append((&larchain.Transaction{Input: make([]byte, wordSize)}).Append(nil), 0),
		"leading zero":       slices.Concat(bare, []byte{1, 2, 0, 7}),
		"word too long":      slices.Concat(bare, []byte{1, wordSize + 1}, bytes.Repeat([]byte{7}, wordSize+1)),
		"input too long":     appendBody(nil, &larchain.Transaction{Input: make([]byte, larchain.MaxInputSize+1)}),
	} {
		r := codec.NewReader(body)
		if readBody(r); r.Err() == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

func FuzzBody(f *testing.F) {
	f.Add(appendBody(nil, &larchain.Transaction{Input: append(make([]byte, 66), 1, 0)}))
	f.Fuzz(func(t *testing.T, body []byte) {
		r := codec.NewReader(body)
		if tx := readBody(r); r.Finish() == nil && !bytes.Equal(appendBody(nil, tx), body) {
			t.Errorf("%x is a second encoding of %x", body, appendBody(nil, tx))
		}
	})
}
