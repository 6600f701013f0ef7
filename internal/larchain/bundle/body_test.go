package bundle

import (
	"bytes"
	"slices"
	"testing"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/larchain"
)

func TestBodyKeepsAnyInput(t *testing.T) {
	var memory body // nothing of one transaction may show in the next
	for _, size := range []int{0, 1, 31, 32, 33, larchain.MaxInputSize, 68} {
		for i, pattern := range [][]byte{{1}, {0}, {0, 0, 0, 0, 7}} {
			tx := &larchain.Transaction{Nonce: 3, Input: bytes.Repeat(pattern, size)[:size]}
			if i%2 == 0 {
				tx.To = &larchain.Address{byte(size)}
			}
			r := codec.NewReader(appendBody(nil, tx))
			if got := memory.read(r); r.Finish() != nil || got.Hash() != tx.Hash() {
				t.Errorf("%d bytes of %x come back changed: %v", size, pattern, r.Err())
			}
		}
	}
}

// These would have the hash of an honest transaction, or be too large to have one.
func TestBodyHasOneEncoding(t *testing.T) {
	bare := new(larchain.Transaction).Append(nil)
	for name, data := range map[string][]byte{
		"word left unpacked": append((&larchain.Transaction{Input: make([]byte, wordSize)}).Append(nil), 0),
		"leading zero":       slices.Concat(bare, []byte{1, 2, 0, 7}),
		"word too long":      slices.Concat(bare, []byte{1, wordSize + 1}, bytes.Repeat([]byte{7}, wordSize+1)),
		"input too long":     appendBody(nil, &larchain.Transaction{Input: make([]byte, larchain.MaxInputSize+1)}),
	} {
		r := codec.NewReader(data)
		if new(body).read(r); r.Err() == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

func FuzzBody(f *testing.F) {
	f.Add(appendBody(nil, &larchain.Transaction{Input: append(make([]byte, 66), 1, 0)}))
	f.Fuzz(func(t *testing.T, data []byte) {
		r := codec.NewReader(data)
		if tx := new(body).read(r); r.Finish() == nil && !bytes.Equal(appendBody(nil, tx), data) {
			t.Errorf("%x is a second encoding of %x", data, appendBody(nil, tx))
		}
	})
}
