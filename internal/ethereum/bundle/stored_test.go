package bundle_test

import (
	"bytes"
	"encoding/gob"
	"encoding/json"
	"flag"
	"os"
	"testing"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/klauspost/compress/zstd"

	"github.com/larchain/tracewell/internal/ethereum"
	"github.com/larchain/tracewell/internal/ethereum/bundle"
	. "github.com/larchain/tracewell/internal/ethereum/ethereumtest" //nolint:revive // its words are these tests'
	"github.com/larchain/tracewell/internal/proof/history/historytest"
	"github.com/larchain/tracewell/internal/proof/item"
)

var store = flag.Bool("store", false, "write the tour to testdata; only for a format that no release has stored")

// stored is a chain as peers have it.
type stored struct {
	Config, Genesis []byte
	Blocks          []storedBlock
}

type storedBlock struct {
	Leaf [32]byte
	// Parts has each part's data and then its blobs, and Locators the data of the block's and of the last transaction's.
	Parts    [][][]byte
	Locators [2][]byte
}

func firstAndLast(locators []item.Item) [2][]byte {
	return [2][]byte{locators[0].Parts[0].Data, locators[len(locators)-1].Parts[0].Data}
}

// Another version of geth may read more or less than this one, and would then call honest peers liars.
func TestStoredBundlesStillVerify(t *testing.T) {
	const path = "testdata/tour.gob.zst"
	if *store {
		Must(0, os.WriteFile(path, Must(zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBestCompression))).EncodeAll(encode(tour()), nil), 0o644))
	}
	var s stored
	Must(0, gob.NewDecoder(bytes.NewReader(Must(zstd.DecodeTo(nil, Must(os.ReadFile(path)))))).Decode(&s))
	genesis := new(types.Header)
	Must(0, rlp.DecodeBytes(s.Genesis, genesis))
	holder := bundle.ForHolder(Must(ethereum.NewRules(Must(ethereum.ParseConfig(s.Config)), genesis)))
	if len(s.Blocks) != 11 {
		t.Fatalf("%d blocks are stored", len(s.Blocks))
	}
	for i, b := range s.Blocks {
		parts := make([]item.Part, len(b.Parts))
		for j, p := range b.Parts {
			parts[j].Data = p[0]
			for _, blob := range p[1:] {
				parts[j].Blobs = append(parts[j].Blobs, item.NewBlob(blob))
			}
		}
		leaf := historytest.Unsigned(holder.Rules.ChainID(), uint64(i+1), b.Leaf)
		if _, err := item.Verify(holder, item.BundleKey(leaf.Number()), leaf, parts); err != nil {
			t.Fatal(err)
		}
		got := firstAndLast(holder.Locators(Must(holder.Open(item.BundleKey(leaf.Number()), leaf, parts[0]))))
		if !bytes.Equal(got[0], b.Locators[0]) || !bytes.Equal(got[1], b.Locators[1]) {
			t.Errorf("block %d has other locators", leaf.Number())
		}
	}
}

func encode(n *Node) []byte {
	s, holder := stored{Config: Must(json.Marshal(n.Rules.Config)), Genesis: Must(rlp.EncodeToBytes(n.Rules.Genesis()))}, bundle.ForHolder(n.Rules)
	for _, b := range n.Blocks[1:] {
		out := storedBlock{Leaf: b.Leaf, Locators: firstAndLast(holder.Locators(open(holder, n, b.Bundle.Block, 1)))}
		for _, p := range b.Bundle.Parts {
			pieces := [][]byte{p.Data}
			for _, blob := range p.Blobs {
				pieces = append(pieces, blob.Bytes())
			}
			out.Parts = append(out.Parts, pieces)
		}
		s.Blocks = append(s.Blocks, out)
	}
	var b bytes.Buffer
	Must(0, gob.NewEncoder(&b).Encode(s))
	return b.Bytes()
}
