package vm

import (
	"fmt"
	"sync"

	"github.com/holiman/uint256"

	"github.com/larchain/tracewell/internal/larchain"
)

// A state holds the present value of every key that a block has touched.
//
// What belongs to one transaction, such as being warm, is stamped with that
// transaction's serial number, so nothing is cleared between transactions.
type state struct {
	reader   Reader
	accounts table[account]          // by address
	slots    table[slot]             // by their account's id, and their key
	codes    map[larchain.Hash]*Code // those that the reader gave
	reads    []read
	weight   int
	// err aborts the transaction. Reads give zeros once it is set, and the
	// machine stops before anything can act on them.
	err error

	serial          int
	touchedAccounts []*account
	touchedSlots    []*slot
	transient       transient
	logs            []larchain.Log // whose topics and data lie in the next two
	topics          arena[larchain.Hash]
	logData         arena[byte]
	journal         journal
}

type slotKey struct {
	owner *account
	word  uint256.Int
}

// stamps hold the serial numbers of the last transactions that read an entry,
// and that ran an instruction on it.
type stamps struct{ touched, used int }

type account struct {
	accountValue
	stamps
	address    larchain.Address
	id         uint64           // its place among the block's reads
	initial    larchain.Account // before the block
	before     larchain.Account // before the transaction that last touched it
	codeBefore *Code
	loadedCode bool // reading it added its code to state.codes
}

// accountValue is the part of an account that a failed call restores.
type accountValue struct {
	larchain.Account
	code *Code
	warm int
}

type slot struct {
	slotValue
	stamps
	slotKey
	id      uint32      // its place among the block's reads
	initial uint256.Int // before the block
	before  uint256.Int // before the transaction that last touched it
}

// slotValue is the part of a slot that a failed call restores.
type slotValue struct {
	value uint256.Int
	warm  int
}

// A read is an account or else a slot.
type read struct {
	account *account
	slot    *slot
}

func (r read) key() larchain.Key {
	if r.account != nil {
		return larchain.AccountKey(r.account.address)
	}
	return larchain.SlotKey(r.slot.owner.address, r.slot.word.Bytes32())
}

// changed reports whether the value differs from the one before the block.
func (r read) changed() bool {
	if r.account != nil {
		return r.account.Account != r.account.initial
	}
	return r.slot.value != r.slot.initial
}

func (r read) value() []byte {
	if r.account != nil {
		return r.account.Value()
	}
	return larchain.SlotValue(r.slot.value.Bytes32())
}

var states = sync.Pool{New: func() any {
	return &state{accounts: newTable[account](), slots: newTable[slot](), codes: map[larchain.Hash]*Code{}}
}}

func newState(r Reader) *state {
	s := states.Get().(*state)
	s.reader = r
	return s
}

// maxEntries bounds each list and table that is kept for reuse.
const maxEntries = 2048

// shed lets go of what only an unusual transaction needs, once that has ended. Otherwise a block would hold the most of each kind at once.
func (s *state) shed() {
	const maxBytes = 64 << 10
	if max(cap(s.journal.accounts), cap(s.journal.slots), cap(s.logs)) > maxEntries || max(s.topics.size(), s.logData.size(), s.transient.size()) > maxBytes {
		s.journal, s.logs, s.topics, s.logData, s.transient = journal{}, nil, arena[larchain.Hash]{}, arena[byte]{}, transient{}
	}
}

// release returns s to the pool, unless an unusual block has made it large.
func (s *state) release() {
	if max(len(s.accounts.chains), len(s.slots.chains)) > maxEntries {
		return
	}
	s.shed()
	s.accounts.reset()
	s.slots.reset()
	clear(s.codes)
	clear(s.journal.accounts[:cap(s.journal.accounts)]) // or the pool would keep the block's code alive
	s.reader, s.reads, s.weight = nil, s.reads[:0], 0
	states.Put(s)
}

func addressWord(address *larchain.Address) (word uint256.Int) {
	word.SetBytes20(address[:])
	return word
}

// findAccount returns an account if the block has read it, or else nil.
func (s *state) findAccount(address larchain.Address) *account {
	word := addressWord(&address)
	return s.accounts.find(0, &word)
}

func (s *state) addAccount(address larchain.Address, value larchain.Account, code *Code) *account {
	word := addressWord(&address)
	a := s.accounts.add(0, &word)
	a.address, a.id, a.Account, a.initial, a.code = address, uint64(len(s.reads)), value, value, code
	s.reads = append(s.reads, read{account: a})
	return a
}

func (s *state) addSlot(owner *account, word *uint256.Int, value larchain.Hash) *slot {
	e := s.slots.add(owner.id, word)
	e.owner, e.id = owner, uint32(len(s.reads))
	move(&e.word, word)
	move(&e.initial, e.value.SetBytes32(value[:]))
	s.reads = append(s.reads, read{slot: e})
	return e
}

func (s *state) abort(err error) {
	if s.err == nil {
		s.err = err
	}
}

func (s *state) addWeight(n int) {
	if s.weight += n; s.weight > larchain.MaxBlockWeight {
		s.abort(fmt.Errorf("%w: its witness could pass %d bytes", ErrBlockFull, larchain.MaxBlockWeight))
	}
}

// load asks the reader for a key. On failure it aborts and returns zero.
func load[T any](s *state, key larchain.Key, parse func([]byte) (T, error)) (zero T) {
	if s.addWeight(larchain.KeyWeight); s.err != nil {
		return zero
	}
	raw, err := s.reader.Value(key)
	if err == nil {
		var value T
		if value, err = parse(raw); err == nil {
			return value
		}
	}
	s.abort(fmt.Errorf("reading %v: %w", key, err))
	return zero
}

// loadAccount reads an account's code with it, needed or not, since
// prestateTracer prints the code of every account that is touched.
func (s *state) loadAccount(address larchain.Address) *account {
	a := s.addAccount(address, load(s, larchain.AccountKey(address), larchain.ParseAccount), nil)
	if a.CodeHash == (larchain.Hash{}) {
		return a
	}
	if a.code = s.codes[a.CodeHash]; a.code != nil {
		return a
	}
	code, err := s.reader.Code(a.CodeHash)
	if err != nil {
		s.abort(fmt.Errorf("reading the code of %v: %w", address, err))
		return a
	}
	s.codes[a.CodeHash], a.code, a.loadedCode = code, code, true
	s.addWeight(len(code.Bytes()))
	return a
}

// priceAccount touches an account in order to price an instruction.
func (s *state) priceAccount(address larchain.Address) *account {
	a := s.findAccount(address)
	if a == nil {
		a = s.loadAccount(address)
	}
	if a.touched != s.serial {
		a.touched, a.before, a.codeBefore = s.serial, a.Account, a.code
		s.touchedAccounts = append(s.touchedAccounts, a)
	}
	return a
}

// account touches an account for an instruction that has been paid for.
func (s *state) account(address larchain.Address) *account {
	a := s.priceAccount(address)
	a.used = s.serial
	return a
}

// warmAccount is like account, and makes later access cheap.
func (s *state) warmAccount(address larchain.Address) *account {
	a := s.account(address)
	s.warm(a)
	return a
}

func (s *state) warm(a *account) {
	if a.warm != s.serial {
		s.edit(a).warm = s.serial
	}
}

func (s *state) isWarmAccount(address larchain.Address) bool {
	a := s.findAccount(address)
	return a != nil && a.warm == s.serial
}

// priceSlot touches a slot in order to price an instruction.
func (s *state) priceSlot(owner *account, word *uint256.Int) *slot {
	e := s.slots.find(owner.id, word)
	if e == nil {
		e = s.addSlot(owner, word, load(s, larchain.SlotKey(owner.address, word.Bytes32()), larchain.ParseSlot))
	}
	if e.touched != s.serial {
		e.touched = s.serial
		move(&e.before, &e.value)
		s.touchedSlots = append(s.touchedSlots, e)
	}
	return e
}

// useSlot gives a slot its value after an instruction that has been paid for.
func (s *state) useSlot(e *slot, value *uint256.Int) {
	if e.used = s.serial; e.warm != s.serial || !e.value.Eq(value) {
		s.setSlot(e, value)
	}
}

func (s *state) isWarmSlot(owner *account, word *uint256.Int) bool {
	e := s.slots.find(owner.id, word)
	return e != nil && e.warm == s.serial
}

// accesses returns what the present transaction has touched.
func (s *state) accesses() ([]AccountAccess, []SlotAccess) {
	accounts := make([]AccountAccess, len(s.touchedAccounts))
	for i, a := range s.touchedAccounts {
		accounts[i] = AccountAccess{a.address, a.before, a.Account, a.codeBefore, a.code, a.used != s.serial}
	}
	slots := make([]SlotAccess, len(s.touchedSlots))
	for i, e := range s.touchedSlots {
		slots[i] = SlotAccess{Address: e.owner.address, Slot: e.word.Bytes32(), Before: e.before.Bytes32(), After: e.value.Bytes32(), PriceOnly: e.used != s.serial}
	}
	return accounts, slots
}
