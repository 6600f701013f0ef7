package witness

import (
	"bytes"
	"errors"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/ethereum/go-ethereum/trie"
)

// A Trie is a Merkle Patricia trie on a tape, in which no key begins with another. It reads
// raw nodes and keeps nothing. geth's would keep each node decoded too, and cannot leave out a leaf.
type Trie struct {
	Tape        *Tape
	Owner, Root common.Hash // Owner is as in a [Ref]
}

// Get returns the value under a key, or nothing if that is proved absent. Its error sticks to the tape.
func (t Trie) Get(key []byte) ([]byte, error) {
	value, err := t.walk(key, nil)
	return value, t.Tape.Fail(err)
}

// Expect fails unless a key has some value. It works the leaf out, so that is not on the tape.
func (t Trie) Expect(key, want []byte) error {
	value, err := t.walk(key, want)
	if err == nil && !bytes.Equal(value, want) {
		err = errors.New("the trie has another value")
	}
	return t.Tape.Fail(err)
}

const (
	branchFields, shortFields = 17, 2
	// These are in the first nibble of a short node's path.
	oddFlag, leafFlag = 1, 2
)

var errNode = errors.New("a trie node is malformed")

func (t Trie) walk(key, guess []byte) ([]byte, error) {
	if t.Root == types.EmptyRootHash {
		return nil, nil
	}
	path, depth := nibbles(key), 0
	// A child is a hash, an empty string, or a list: a node that is too short to be hashed.
	for kind, child := rlp.String, t.Root[:]; len(child) > 0; {
		fields := child
		if kind != rlp.List {
			if len(child) != common.HashLength {
				return nil, errNode
			} else if guess != nil && leafHash(path[depth:], guess) == common.Hash(child) {
				return guess, nil
			}
			node, err := t.Tape.Get(Ref{Hash: common.Hash(child), Owner: t.Owner, Path: path[:depth:depth]})
			if err != nil {
				return nil, err
			}
			fields, _, _ = rlp.SplitList(node) // anything else has no fields
		}
		switch count, err := rlp.CountValues(fields); {
		case err != nil:
			return nil, errNode
		case count == branchFields && depth < len(path):
			kind, child = field(fields, int(path[depth]))
			depth++
		case count == shortFields:
			_, packed := field(fields, 0)
			steps, isLeaf, ok := unpackPath(packed)
			if !ok {
				return nil, errNode
			} else if !bytes.HasPrefix(path[depth:], steps) || isLeaf && depth+len(steps) < len(path) {
				return nil, nil
			}
			if kind, child = field(fields, 1); isLeaf {
				return child, nil
			}
			depth += len(steps)
		default:
			return nil, errNode
		}
	}
	return nil, nil
}

// field returns one of a list's values, all of which have been counted.
func field(list []byte, index int) (kind rlp.Kind, content []byte) {
	for range index + 1 {
		kind, content, list, _ = rlp.Split(list)
	}
	return kind, content
}

func nibbles(b []byte) []byte {
	out := make([]byte, 0, 2*len(b))
	for _, c := range b {
		out = append(out, c>>4, c&15)
	}
	return out
}

// unpackPath reads the hex-prefix encoding of the Yellow Paper's appendix C.
func unpackPath(packed []byte) (steps []byte, isLeaf, ok bool) {
	if len(packed) == 0 {
		return nil, false, false
	}
	steps = nibbles(packed)
	flags := steps[0]
	steps, isLeaf = steps[2-flags&oddFlag:], flags&leafFlag != 0
	return steps, isLeaf, isLeaf || len(steps) > 0
}

func leafHash(path, value []byte) common.Hash {
	packed := []byte{leafFlag << 4}
	if len(path)%2 == 1 {
		packed[0], path = (leafFlag|oddFlag)<<4|path[0], path[1:]
	}
	for ; len(path) > 0; path = path[2:] {
		packed = append(packed, path[0]<<4|path[1])
	}
	leaf, _ := rlp.EncodeToBytes([][]byte{packed, value}) // bytes always have an encoding
	return crypto.Keccak256Hash(leaf)
}

// ListKey returns the key of a transaction or a receipt in its block's trie.
func ListKey(index int) []byte { return rlp.AppendUint64(nil, uint64(index)) }

// ListSource returns the nodes of a block's trie of transactions or of receipts.
func ListSource(list types.DerivableList) Source {
	nodes := map[common.Hash][]byte{}
	types.DeriveSha(list, trie.NewStackTrie(func(_ []byte, hash common.Hash, node []byte) { nodes[hash] = bytes.Clone(node) }))
	return func(r Ref) ([]byte, error) { return nodes[r.Hash], nil }
}
