//go:build open

package feed

import (
	"bufio"
	"bytes"
	"testing"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/proof/item"
)

// Before Osaka, one transaction of 115 Mgas can read the size of 44,000 contracts of 24 KiB. This takes about 4 GB.
func TestAnAttesterReadsAPartOfOverAGibibyte(t *testing.T) {
	const contracts = 44_000
	part, code := item.Part{Data: make([]byte, 32*contracts)}, item.NewBlob(make([]byte, 24<<10))
	for range contracts {
		part.Blobs = append(part.Blobs, code)
	}
	stream, blobs := append(codec.AppendBytes(nil, appendPart(nil, part, nil)), 0), 0
	err := readParts(bufio.NewReader(bytes.NewReader(stream)), func(p item.Part) bool {
		blobs += len(p.Blobs)
		return true
	})
	if err != nil || blobs != contracts {
		t.Errorf("%d contracts are read: %v", blobs, err)
	}
}
