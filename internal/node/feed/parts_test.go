package feed

import (
	"bufio"
	"bytes"
	"testing"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/proof/item"
)

func FuzzParts(f *testing.F) {
	part := item.Part{Data: make([]byte, 40), Blobs: []item.Blob{item.NewBlob([]byte("code"))}}
	f.Add(append(codec.AppendBytes(nil, appendPart(nil, part, nil)), 0))
	f.Add(codec.AppendBytes(nil, appendPart(nil, part, nil)))
	f.Fuzz(func(t *testing.T, stream []byte) {
		size := 0
		err := readParts(bufio.NewReader(bytes.NewReader(stream)), func(p item.Part) bool {
			size += len(codec.AppendBytes(nil, appendPart(nil, p, nil)))
			return true
		})
		if size > len(stream) || err == nil && size == len(stream) {
			t.Errorf("%d bytes gave parts of %d, and an end: %v", len(stream), size, err)
		}
	})
}
