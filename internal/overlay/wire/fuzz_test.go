package wire_test

import (
	"slices"
	"testing"

	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
)

func FuzzNamedPart(f *testing.F) {
	f.Add(slices.Concat([]byte{2, 'a', 'b', 64}, make([]byte, 32)))
	f.Add([]byte{0, 1})
	f.Fuzz(func(t *testing.T, frame []byte) {
		named := 0
		part, err := wire.DecodeNamedPart(frame, func(item.BlobHash) item.Blob {
			named++
			return item.NewBlob(nil)
		})
		if err == nil && (len(part.Blobs) != named || len(part.Data)+33*named >= len(frame)) {
			t.Fatalf("%x gave %d bytes, %d blobs and %d names", frame, len(part.Data), len(part.Blobs), named)
		}
	})
}
