package witness

import (
	"bytes"
	"errors"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/ethereum/go-ethereum/trie"

	"github.com/larchain/tracewell/internal/proof/item"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func sample() Set {
	s := newSet()
	for _, size := range []int{1, 40, item.MaxBlobSize, item.MaxBlobSize + 1} {
		code := bytes.Repeat([]byte{0xfe}, size)
		node := must(rlp.EncodeToBytes([][]byte{make([]byte, 32+size%100)}))
		s.Code[crypto.Keccak256Hash(code)], s.Nodes[crypto.Keccak256Hash(node)] = code, node
	}
	return s
}

func TestASetComesBackWithCodeOfAnyLength(t *testing.T) {
	part := sample().Encode()
	if got := must(Decode(part)); !reflect.DeepEqual(got, sample()) || len(part.Blobs) != 3 {
		t.Errorf("with %d blobs, it has %d nodes and %d codes", len(part.Blobs), len(got.Nodes), len(got.Code))
	}
	want := part.Blobs[1].Hash()
	part.Blobs[1] = item.NewBlob([]byte("another"))
	_, err := Decode(part)
	if wrong, ok := errors.AsType[*item.WrongBlobError](err); !ok || wrong.Index != 1 || wrong.Want != want {
		t.Errorf("another blob gives %v", err)
	}
}

func FuzzASetHasOneEncoding(f *testing.F) {
	s := sample()
	maps.DeleteFunc(s.Code, func(_ common.Hash, code []byte) bool { return len(code) != 40 })
	f.Add(s.Encode().Data, s.Encode().Blobs[0].Bytes())
	f.Add([]byte{0, 0xc1, 1}, []byte{})
	f.Fuzz(func(t *testing.T, data, blob []byte) {
		part := item.Part{Data: data}
		if len(blob) > 0 {
			part.Blobs = []item.Blob{item.NewBlob(blob)}
		}
		if s, err := Decode(part); err == nil && !bytes.Equal(s.Encode().Data, data) {
			t.Errorf("it encodes as %x", s.Encode().Data)
		}
	})
}

// Short keys and values give nodes that lie within their parents, and shared prefixes give extensions.
func TestATrieGivesWhatGethPutInIt(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for round := range 200 {
		keySize := 1 + random.IntN(4)
		draw := func(n int) (b []byte) {
			for range n {
				b = append(b, byte(random.IntN(3)<<4|random.IntN(2)))
			}
			return b
		}
		values, nodes := map[string][]byte{}, map[common.Hash][]byte{}
		for range random.IntN(40) {
			values[string(draw(keySize))] = draw(1 + random.IntN(1+round%50))
		}
		built := trie.NewStackTrie(func(_ []byte, hash common.Hash, node []byte) { nodes[hash] = bytes.Clone(node) })
		for _, key := range slices.Sorted(maps.Keys(values)) {
			must(0, built.Update([]byte(key), values[key]))
		}
		root, source := built.Hash(), func(r Ref) ([]byte, error) { return nodes[r.Hash], nil }
		for range 30 {
			key, recorder := draw(keySize), NewRecorder(source)
			want := values[string(key)]
			if got := must(Trie{Tape: recorder, Root: root}.Get(key)); !bytes.Equal(got, want) {
				t.Fatalf("round %d: %x has %x, want %x", round, key, got, want)
			}
			path := recorder.Cut()
			for hash := range path.Nodes {
				lacking := Set{Nodes: maps.Clone(path.Nodes)}
				delete(lacking.Nodes, hash)
				reader := NewReader()
				reader.Load(lacking)
				if got, err := (Trie{Tape: reader, Root: root}).Get(key); err == nil || reader.Finish() == nil {
					t.Fatalf("round %d: without a node, %x has %x", round, key, got)
				}
			}
			if want != nil {
				must(0, Trie{Tape: NewRecorder(source), Root: root}.Expect(key, want))
			}
			if (Trie{Tape: NewRecorder(source), Root: root}).Expect(key, append(want, 1)) == nil {
				t.Fatalf("round %d: %x has a false value", round, key)
			}
		}
	}
}

// A true header can lead to any bytes, if its chain is not sound.
func FuzzATrieOfAnyNodesEnds(f *testing.F) {
	f.Add(must(rlp.EncodeToBytes([]any{[]byte{0x11}, [][]byte{{0x32}, {7}}})), []byte{0x12})
	f.Fuzz(func(_ *testing.T, node, key []byte) {
		tape := NewRecorder(func(Ref) ([]byte, error) { return node, nil })
		_, _ = Trie{Tape: tape}.Get(key)
		_ = Trie{Tape: tape}.Expect(key, node)
	})
}
