package ledger

import (
	"fmt"
	"maps"

	"github.com/holiman/uint256"

	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/vm"
	"github.com/larchain/tracewell/internal/proof/smt"
)

// A cell is the index of one of the model's numbers. Cell 0 is always zero.
type cell int32

// A column is a run of cells.
type column cell

func (c column) at(i int) cell { return cell(c) + cell(i) }

// A binding says which value of the state follows from a pair of cells.
type binding struct {
	key   larchain.Key
	a, b  cell
	value func(a, b uint64) []byte
}

func number(n, _ uint64) []byte { return larchain.SlotValue(word(n)) }

// wei converts the model's amounts of the coin, which are in gwei.
func wei(gwei uint64) (v uint256.Int) {
	v.Mul(v.SetUint64(gwei), uint256.NewInt(1e9))
	return v
}

// A State is the chain's whole state after some block, or a layer of changes
// to one. It is a [vm.Reader], and safe for concurrent reads.
type State struct {
	values map[larchain.Key][]byte
	codes  map[larchain.Hash]*vm.Code
	below  *State
}

func newState(below *State) *State {
	return &State{map[larchain.Key][]byte{}, map[larchain.Hash]*vm.Code{}, below}
}

// Value implements [vm.Reader]. It never fails.
func (s *State) Value(key larchain.Key) ([]byte, error) { return s.Get(key), nil }

// Get returns the value under a key, which the caller must not change.
func (s *State) Get(key larchain.Key) []byte {
	for ; s != nil; s = s.below {
		if value, ok := s.values[key]; ok {
			return value
		}
	}
	return nil
}

// Code returns the code that has a hash.
func (s *State) Code(hash larchain.Hash) (*vm.Code, error) {
	for ; s != nil; s = s.below {
		if code, ok := s.codes[hash]; ok {
			return code, nil
		}
	}
	return nil, fmt.Errorf("the state has no code with hash %v", hash)
}

func (s *State) putCode(code []byte) larchain.Hash {
	hash := larchain.CodeHash(code)
	s.codes[hash] = vm.NewCode(hash, code)
	return hash
}

func (s *State) commit(writes []larchain.Write, deployed []*vm.Code) {
	for _, w := range writes {
		s.values[w.Key] = w.Value
	}
	for _, code := range deployed {
		if _, known := s.codes[code.Hash()]; !known {
			s.codes[code.Hash()] = code
		}
	}
}

// Tree hashes a state that [Ledger.State] returned.
func (s *State) Tree() smt.Tree {
	var b smt.Builder
	for key, value := range s.values {
		b.Set(smt.Path(key.Path()), value)
	}
	return b.Tree()
}

// State returns the state after the ledger's block, with no transaction run.
func (l *Ledger) State() *State {
	size := len(l.deployed.values) + len(l.bindings) + int(l.cells[l.custodian.opened]) + len(l.escrows)
	s := &State{values: make(map[larchain.Key][]byte, size), codes: maps.Clone(l.deployed.codes)}
	maps.Copy(s.values, l.deployed.values)
	l.writeChanges(s, &Ledger{cells: make([]uint64, len(l.cells))})
	return s
}

// writeChanges writes to s every value that differs from an earlier ledger's.
func (l *Ledger) writeChanges(s *State, earlier *Ledger) {
	now, then := l.cells, earlier.cells
	for i := range l.bindings {
		if b := &l.bindings[i]; now[b.a] != then[b.a] || now[b.b] != then[b.b] {
			s.values[b.key] = b.value(now[b.a], now[b.b])
		}
	}
	l.writeCreations(s, earlier)
}
