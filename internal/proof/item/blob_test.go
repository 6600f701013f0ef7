package item

import (
	"bytes"
	"runtime"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"
)

func TestOnlyALeanFrameIsKeptAsItCame(t *testing.T) {
	raw := bytes.Repeat([]byte("some contract's code, "), 200)
	ours := NewBlob(raw).Pack().Packed
	theirs := must(zstd.NewWriter(nil, zstd.WithEncoderCRC(false), zstd.WithWindowSize(MaxBlobSize), zstd.WithSingleSegment(false))).EncodeAll(raw, nil)
	theirs[5]-- // a smaller window, so that it is not ours
	aside := []byte{0x50, 0x2a, 0x4d, 0x18, 2, 0, 0, 0, 'h', 'i'}
	stored := append([]byte{0x28, 0xb5, 0x2f, 0xfd, 0, 0x30, byte(len(raw)<<3 | 1), byte(len(raw) >> 5), 0}, raw...)
	for name, c := range map[string]struct{ came, want []byte }{
		"another encoder's":        {theirs, theirs},
		"with other bytes behind":  {slices.Concat(theirs, aside), ours},
		"with other bytes ahead":   {slices.Concat(aside, theirs), ours},
		"that is not compressed":   {stored, ours},
		"followed by an empty one": {slices.Concat(theirs, NewBlob(nil).Pack().Packed), ours},
	} {
		blob, err := UnpackToKeep(c.came)
		if err != nil || !bytes.Equal(blob.Pack().Packed, c.want) || !bytes.Equal(blob.Bare().Pack().Packed, ours) {
			t.Errorf("a frame %s was packed as %x: %v", name, blob.Pack().Packed, err)
		}
	}
}

func TestTheLongestCodeUnpacksToNoMoreMemoryThanItsLength(t *testing.T) {
	const longest, count = 24 << 10, 500
	packed := NewBlob(make([]byte, longest)).Pack().Packed
	heap := func() int {
		var m runtime.MemStats
		runtime.GC()
		runtime.GC() // which empties the pools
		runtime.ReadMemStats(&m)
		return int(m.HeapAlloc)
	}
	before, blobs := heap(), make([]Blob, count)
	for i := range blobs {
		blobs[i] = must(Unpack(packed))
	}
	if took := heap() - before; took > count*longest*103/100 {
		t.Errorf("%d bytes of code take %d", count*longest, took)
	}
	runtime.KeepAlive(blobs)
}
