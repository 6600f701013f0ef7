package ledger

import (
	_ "embed" // for the compiled contracts
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"
	"sync"

	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/vm"
)

//go:generate npm --prefix contracts install --no-package-lock
//go:generate npm --prefix contracts run compile

//go:embed contracts/compiled.json
var compiledJSON []byte

//go:embed contracts/abi.json
var abiJSON string

// ABI returns the functions, events and errors of all of the ledger's contracts, as one JSON ABI.
func ABI() []byte { return []byte(abiJSON) }

// An artifact is what solc made of one contract.
type artifact struct {
	Init larchain.Bytes
	// Start and Size place the deployed code within Init.
	Start, Size int
	// Slots gives each state variable's slot.
	Slots map[string]uint64
	// Immutables gives the offsets in the deployed code at which each immutable goes.
	Immutables map[string][]int
}

var artifacts = sync.OnceValue(func() (byName map[string]*artifact) {
	if err := json.Unmarshal(compiledJSON, &byName); err != nil {
		panic(err)
	}
	return byName
})

// creation returns the input of a transaction that deploys the contract.
func (a *artifact) creation(args ...any) []byte { return appendArguments(slices.Clip(a.Init), args) }

// deployed returns the code that the constructor leaves, given its immutables.
func (a *artifact) deployed(immutables map[string]larchain.Hash) []byte {
	code := slices.Clone(a.Init[a.Start:][:a.Size])
	for name, value := range immutables {
		for _, at := range a.Immutables[name] {
			copy(code[at:], value[:])
		}
	}
	return code
}

// slot returns the slot of a state variable, or of the element of a mapping under the keys.
func (a *artifact) slot(variable string, keys ...larchain.Hash) larchain.Hash {
	n, ok := a.Slots[variable]
	if !ok {
		panic("ledger: no state variable " + variable)
	}
	slot := word(n)
	for _, key := range keys {
		var pair [64]byte
		copy(pair[copy(pair[:], key[:]):], slot[:])
		slot = vm.Keccak(pair[:])
	}
	return slot
}

func word(n uint64) (w larchain.Hash) {
	binary.BigEndian.PutUint64(w[24:], n)
	return w
}

func addressWord(a larchain.Address) (w larchain.Hash) {
	copy(w[len(w)-len(a):], a[:])
	return w
}

// encodeCall returns the input that calls a function, in Solidity's ABI.
func encodeCall(signature string, args ...any) []byte {
	selector := vm.Keccak([]byte(signature))
	return appendArguments(append(make([]byte, 0, 4+32*len(args)), selector[:4]...), args)
}

func appendArguments(b []byte, args []any) []byte {
	var tail []byte
	// list puts an offset in the head, and a length and its contents in the tail.
	list := func(length int, contents []byte) larchain.Hash {
		offset, prefix := word(uint64(32*len(args)+len(tail))), word(uint64(length))
		tail = append(append(tail, prefix[:]...), contents...)
		tail = append(tail, make([]byte, -len(tail)&31)...)
		return offset
	}
	for _, arg := range args {
		var head larchain.Hash
		switch v := arg.(type) {
		case larchain.Hash:
			head = v
		case uint64:
			head = word(v)
		case larchain.Address:
			head = addressWord(v)
		case string:
			head = list(len(v), []byte(v))
		case []any:
			head = list(len(v), appendArguments(nil, v))
		default:
			panic(fmt.Sprintf("ledger: no ABI encoding of %T", arg))
		}
		b = append(b, head[:]...)
	}
	return append(b, tail...)
}
