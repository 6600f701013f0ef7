package follower

import (
	"bytes"
	"testing"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"
)

func FuzzExported(f *testing.F) {
	block, _ := rlp.EncodeToBytes(types.NewBlockWithHeader(&types.Header{}))
	f.Add(append(block, block...))
	f.Fuzz(func(t *testing.T, file []byte) {
		var again []byte
		err := readExported(t.Context(), bytes.NewReader(file), func(b *types.Block) bool {
			encoded, _ := rlp.EncodeToBytes(b)
			again = append(again, encoded...)
			return true
		})
		if !bytes.HasPrefix(file, again) || err == nil && len(again) < len(file) {
			t.Errorf("%d bytes read back as %d others, with %v", len(file), len(again), err)
		}
	})
}
