package archive

import (
	"sort"
	"sync"

	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/ledger"
	"github.com/larchain/tracewell/internal/larchain/vm"
	"github.com/larchain/tracewell/internal/proof/smt"
)

// Versions is the state after every block of a chain: a base, and each value
// that a key has had since.
type versions struct {
	base    *ledger.State
	entries [stripes]map[larchain.Key]*entry
	codes   map[larchain.Hash]*vm.Code
}

// An entry is the values of one key, oldest first. The first is the base's.
type entry struct {
	path     smt.Path
	versions []version
	values   []byte // all of them, end to end
}

type version struct {
	block uint32 // that wrote the value; 0 for the base's
	end   uint32 // of the value in entry.values
}

func newVersions(base *ledger.State) versions {
	v := versions{base: base, codes: map[larchain.Hash]*vm.Code{}}
	for i := range v.entries {
		v.entries[i] = map[larchain.Key]*entry{}
	}
	return v
}

// stripes is the number of maps that hold the entries. Adding a block is mostly
// waiting for memory, so each map is filled by a goroutine of its own.
const stripes = 8

func stripeOf(key *larchain.Key) int { return int(key.Address[0]^key.Slot[0]) % stripes }

// add records the writes and the code of blocks, and returns the entries that each changed.
func (v *versions) add(blocks []*ledger.Block) [][]*entry {
	changed := make([][]*entry, len(blocks))
	for i, b := range blocks {
		changed[i] = make([]*entry, len(b.Writes))
		v.addCode(b.Deployed)
	}
	var wg sync.WaitGroup
	for stripe := range stripes {
		wg.Go(func() {
			for i, b := range blocks {
				for j := range b.Writes {
					if w := &b.Writes[j]; stripeOf(&w.Key) == stripe {
						changed[i][j] = v.write(b.Header.Number, w)
					}
				}
			}
		})
	}
	wg.Wait()
	return changed
}

func (v *versions) write(block uint64, w *larchain.Write) *entry {
	entries := v.entries[stripeOf(&w.Key)]
	e := entries[w.Key]
	if e == nil {
		e = &entry{path: smt.Path(w.Key.Path())}
		e.add(0, v.base.Get(w.Key))
		entries[w.Key] = e
	}
	e.add(block, w.Value)
	return e
}

func (v *versions) addCode(codes []*vm.Code) {
	for _, code := range codes {
		v.codes[code.Hash()] = code
	}
}

func (e *entry) add(block uint64, value []byte) {
	e.values = append(e.values, value...)
	e.versions = append(e.versions, version{uint32(block), uint32(len(e.values))})
}

func (e *entry) dropNewest() {
	e.versions = e.versions[:len(e.versions)-1]
	e.values = e.values[:e.versions[len(e.versions)-1].end]
}

// after returns the value after a block. It is valid while the chain's lock is held.
func (e *entry) after(block uint64) []byte {
	i := sort.Search(len(e.versions), func(i int) bool { return uint64(e.versions[i].block) > block }) - 1
	if i == 0 {
		return e.values[:e.versions[0].end]
	}
	return e.values[e.versions[i-1].end:e.versions[i].end]
}

// A snapshot is the state after one block. It is a [vm.Reader], for use while the chain's lock is held.
type snapshot struct {
	*versions
	block uint64
}

func (v *versions) after(block uint64) snapshot { return snapshot{v, block} }

func (s snapshot) get(key larchain.Key) []byte {
	if e := s.entries[stripeOf(&key)][key]; e != nil {
		return e.after(s.block)
	}
	return s.base.Get(key)
}

func (s snapshot) Value(key larchain.Key) ([]byte, error) { return s.get(key), nil }

func (s snapshot) account(address larchain.Address) (larchain.Account, error) {
	return larchain.ParseAccount(s.get(larchain.AccountKey(address)))
}

func (v *versions) Code(hash larchain.Hash) (*vm.Code, error) {
	if code := v.codes[hash]; code != nil {
		return code, nil
	}
	return v.base.Code(hash)
}
