package item

import (
	"bytes"
	"slices"
	"testing"
)

// FuzzUnpack also holds a kept frame to what an honest peer may pass on: every reader must get the same blob from it.
func FuzzUnpack(f *testing.F) {
	frame := NewBlob(bytes.Repeat([]byte("contract code "), 40)).Pack().Packed
	f.Add(frame)
	f.Add(slices.Concat(frame, frame))
	f.Add(NewBlob(nil).Pack().Packed)
	f.Add(NewBlob(make([]byte, MaxBlobSize)).Pack().Packed)
	f.Fuzz(func(t *testing.T, packed []byte) {
		blob, err := UnpackToKeep(packed)
		if err != nil {
			return
		}
		if len(blob.Bytes()) > MaxBlobSize {
			t.Fatalf("a blob of %d bytes", len(blob.Bytes()))
		}
		if again, err := Unpack(blob.Pack().Packed); err != nil || again.Hash() != blob.Hash() {
			t.Fatalf("the blob does not read back: %v", err)
		}
	})
}
