package tracer

import (
	"bytes"
	"slices"

	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/vm"
)

// prestateTracer writes what a transaction read, or in diff mode what it
// changed. An Execution records both, so it seldom runs again.
type prestateTracer struct {
	DiffMode       bool `json:"diffMode"`
	DisableCode    bool `json:"disableCode"`
	DisableStorage bool `json:"disableStorage"`
	IncludeEmpty   bool `json:"includeEmpty"`
}

// A touched account comes with those of its slots that the tracer reports.
type touched struct {
	*vm.AccountAccess
	slots []*vm.SlotAccess
}

func (t *prestateTracer) trace(w *writer, _ larchain.Hash, x *vm.Execution) {
	accounts := withoutFarCreations(w, x, t.gather(x))
	if !t.DiffMode {
		writeSide(w, "", accounts, t.writeBefore)
		return
	}
	// Like geth, list as changed an account that is absent on both sides.
	accounts = slices.DeleteFunc(accounts, func(a touched) bool {
		return a.Before == a.After && len(a.slots) == 0 && a.After != larchain.Account{}
	})
	writeSide(w, `{"post":`, accounts, t.writeAfter)
	writeSide(w, `,"pre":`, accounts, t.writeBefore)
	w.raw("}")
}

// gather sorts what x touched, as geth's JSON has it.
func (t *prestateTracer) gather(x *vm.Execution) []touched {
	slots := map[larchain.Address][]*vm.SlotAccess{}
	for i := range x.Slots {
		if s := &x.Slots[i]; !t.DisableStorage && !s.PriceOnly && (!t.DiffMode || s.Before != s.After) {
			slots[s.Address] = append(slots[s.Address], s)
		}
	}
	var accounts []touched
	for i := range x.Accounts {
		if a := &x.Accounts[i]; !a.PriceOnly {
			slices.SortFunc(slots[a.Address], func(p, q *vm.SlotAccess) int { return bytes.Compare(p.Slot[:], q.Slot[:]) })
			accounts = append(accounts, touched{a, slots[a.Address]})
		}
	}
	slices.SortFunc(accounts, func(p, q touched) int { return bytes.Compare(p.Address[:], q.Address[:]) })
	return accounts
}

func writeSide(w *writer, before string, accounts []touched, write func(*writer, touched)) {
	w.raw(before)
	w.raw("{")
	for _, a := range accounts {
		write(w, a)
		if w.spill() != nil {
			return
		}
	}
	w.raw("}")
}

func (t *prestateTracer) writeBefore(w *writer, a touched) {
	if a.Before == (larchain.Account{}) && !t.IncludeEmpty {
		return
	}
	w.comma()
	w.hex("", a.Address[:])
	w.word(`:{"balance":`, &a.Before.Balance)
	if a.CodeBefore != nil {
		t.writeCode(w, a.CodeBefore)
	}
	if a.Before.Nonce != 0 {
		w.number(`,"nonce":`, a.Before.Nonce)
	}
	t.writeStorage(w, a.slots, func(s *vm.SlotAccess) *larchain.Hash { return &s.Before })
	w.raw("}")
}

// writeAfter writes only the fields that changed.
func (t *prestateTracer) writeAfter(w *writer, a touched) {
	w.comma()
	w.hex("", a.Address[:])
	w.raw(":{")
	if a.After.Balance != a.Before.Balance {
		w.word(`"balance":`, &a.After.Balance)
	}
	if a.After.CodeHash != a.Before.CodeHash {
		t.writeCode(w, a.CodeAfter)
	}
	if a.After == (larchain.Account{}) {
		w.hex(`"codeHash":`, a.After.CodeHash[:])
	}
	if a.After.Nonce != a.Before.Nonce {
		w.comma()
		w.number(`"nonce":`, a.After.Nonce)
	}
	t.writeStorage(w, a.slots, func(s *vm.SlotAccess) *larchain.Hash { return &s.After })
	w.raw("}")
}

func (t *prestateTracer) writeCode(w *writer, code *vm.Code) {
	if !t.DisableCode {
		w.comma()
		w.hex(`"code":`, code.Bytes())
	}
	keccak := code.Keccak()
	w.comma()
	w.hex(`"codeHash":`, keccak[:])
}

// writeStorage leaves zeros out in diff mode, and writes nothing for no slots.
func (t *prestateTracer) writeStorage(w *writer, slots []*vm.SlotAccess, side func(*vm.SlotAccess) *larchain.Hash) {
	open := false
	for _, s := range slots {
		value := side(s)
		if t.DiffMode && *value == (larchain.Hash{}) {
			continue
		}
		if w.comma(); !open {
			w.raw(`"storage":{`)
			open = true
		}
		w.hex("", s.Slot[:])
		w.hex(":", value[:])
		_ = w.spill() // reported after the account
	}
	if open {
		w.raw("}")
	}
}
