package tracer

import (
	"encoding/binary"
	"encoding/json"
	"iter"
	"strings"

	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/vm"
)

// erc7562Tracer writes the call tree with what each frame touched, by which bundlers judge ERC-4337 operations.
type erc7562Tracer struct {
	WithLog bool `json:"withLog"`
	// IgnoredOpcodes are left out of the counts. Nil means those that only move or compare values.
	IgnoredOpcodes []larchain.Quantity `json:"ignoredOpcodes"`
	// StackTopItemsSize changes no output, here or in geth.
	StackTopItemsSize int `json:"stackTopItemsSize"`
}

// ignored says of each opcode whether it is left out of the counts.
func (t *erc7562Tracer) ignored() (set [256]bool) {
	for op := range set {
		set[op] = t.IgnoredOpcodes == nil && IgnoredByDefault(vm.Op(op))
	}
	for _, op := range t.IgnoredOpcodes {
		if op < larchain.Quantity(len(set)) {
			set[op] = true
		}
	}
	return set
}

// IgnoredByDefault reports whether erc7562Tracer counts an opcode only if it is given a list of those to ignore.
func IgnoredByDefault(op vm.Op) bool {
	return op >= vm.PUSH0 && op <= vm.SWAP16 || op >= vm.ADD && op <= vm.DIV || op >= vm.LT && op <= vm.OR ||
		op == vm.NOT || op == vm.SHL || op == vm.SHR || op == vm.POP
}

// A footprint is what one frame's own steps touched, in geth's JSON.
type footprint struct {
	Slots struct {
		Reads           map[larchain.Hash][1]larchain.Hash `json:"reads"`
		Writes          map[larchain.Hash]int              `json:"writes"`
		TransientReads  map[larchain.Hash]int              `json:"transientReads"`
		TransientWrites map[larchain.Hash]int              `json:"transientWrites"`
	} `json:"accessedSlots"`
	CodeReads []larchain.Address            `json:"extCodeAccessInfo"`
	Opcodes   map[larchain.Quantity]int     `json:"usedOpcodes"`
	Contracts map[larchain.Address]codeSize `json:"contractSize"`

	number   uint64 // of the frames that began before it
	size     int    // what it counts for
	creates  *larchain.Address
	deployed int // the number of contracts deployed when the frame began
}

type codeSize struct {
	Size   int  `json:"contractSize"`
	Opcode byte `json:"opcode"`
}

// A surveyor gathers footprints from the VM's hooks.
type surveyor struct {
	*erc7562Tracer
	w       *writer
	ignores [256]bool
	open    []*footprint
	begun   uint64
	// footprints has the JSON of each frame that has ended, after its number.
	footprints, preimages *sortedSet
	preimage              []byte // the last, whose memory is used again
	// sizes has each contract's size now, and deployed those that a failure would undo.
	sizes    map[larchain.Address]int
	deployed []larchain.Address
	last     vm.Op
	lastTop  larchain.Address
}

// What an empty footprint, and each entry in one, count for.
const footprintSize, entrySize = 1 << 10, 128

func (s *surveyor) enter(call *vm.Call) error {
	f := &footprint{CodeReads: []larchain.Address{}, Opcodes: map[larchain.Quantity]int{}, Contracts: map[larchain.Address]codeSize{}, deployed: len(s.deployed)}
	f.Slots.Reads, f.Slots.Writes = map[larchain.Hash][1]larchain.Hash{}, map[larchain.Hash]int{}
	f.Slots.TransientReads, f.Slots.TransientWrites = map[larchain.Hash]int{}, map[larchain.Hash]int{}
	if call.Type.Creates() {
		f.creates = new(call.To)
	}
	f.number, s.begun, s.open = s.begun, s.begun+1, append(s.open, f)
	s.grow(f, footprintSize)
	return nil
}

func (s *surveyor) grow(f *footprint, size int) { f.size, s.w.kept = f.size+size, s.w.kept+size }

func (s *surveyor) exit(r *vm.Result) error {
	f := s.open[len(s.open)-1]
	if s.open = s.open[:len(s.open)-1]; r.Err != nil {
		for _, address := range s.deployed[f.deployed:] {
			delete(s.sizes, address)
		}
		s.deployed = s.deployed[:f.deployed]
	} else if f.creates != nil {
		s.sizes[*f.creates], s.deployed = len(r.Output), append(s.deployed, *f.creates)
	}
	s.w.kept -= f.size
	text, _ := json.Marshal(f) // every field has a JSON form
	return s.footprints.add(append(binary.BigEndian.AppendUint64(nil, f.number), text[1:len(text)-1]...))
}

func readsCode(op vm.Op) bool {
	return op == vm.EXTCODESIZE || op == vm.EXTCODECOPY || op == vm.EXTCODEHASH
}

func isCall(op vm.Op) bool {
	return op == vm.CALL || op == vm.CALLCODE || op == vm.DELEGATECALL || op == vm.STATICCALL
}

func (s *surveyor) step(step *vm.Step) error {
	f, op := s.open[len(s.open)-1], step.Op
	// ERC-7562 allows GAS before a call, and EXTCODESIZE before ISZERO, so each is judged by the step after it.
	switch {
	case op == vm.RETURN || op == vm.REVERT:
	case s.last == vm.GAS && !isCall(op):
		f.Opcodes[larchain.Quantity(vm.GAS)]++
	case readsCode(s.last) && (s.last != vm.EXTCODESIZE || op != vm.ISZERO):
		f.CodeReads = append(f.CodeReads, s.lastTop)
		s.grow(f, entrySize)
	}
	if op != vm.GAS && !s.ignores[op] {
		f.Opcodes[larchain.Quantity(op)]++
	}
	// A step that fails reads nothing, so no witness has what it would have.
	if s.last = op; step.Err != nil {
		s.last = vm.STOP
	} else if len(step.Stack) > 0 {
		s.touch(f, step)
	}
	var hashes bool
	if s.preimage, hashes = appendPreimage(s.preimage[:0], step); hashes {
		return s.preimages.add(s.preimage)
	}
	return nil
}

func (s *surveyor) touch(f *footprint, step *vm.Step) {
	op, top := step.Op, &step.Stack[len(step.Stack)-1]
	switch slot := larchain.Hash(top.Bytes32()); {
	case readsCode(op) || isCall(op):
		if s.lastTop = top.Bytes20(); isCall(op) {
			s.lastTop = step.Stack[len(step.Stack)-2].Bytes20()
		}
		if _, seen := f.Contracts[s.lastTop]; !seen {
			f.Contracts[s.lastTop] = codeSize{s.sizes[s.lastTop], byte(op)}
		}
	case op == vm.SLOAD:
		if _, seen := f.Slots.Reads[slot]; !seen && f.Slots.Writes[slot] == 0 {
			f.Slots.Reads[slot] = [1]larchain.Hash{step.Word}
		}
	case op == vm.SSTORE:
		f.Slots.Writes[slot]++
	case op == vm.TLOAD:
		f.Slots.TransientReads[slot]++
	case op == vm.TSTORE:
		f.Slots.TransientWrites[slot]++
	default:
		return
	}
	s.grow(f, entrySize)
}

func (t *erc7562Tracer) trace(w *writer, _ larchain.Hash, x *vm.Execution) {
	s := &surveyor{erc7562Tracer: t, w: w, ignores: t.ignored(), footprints: newSortedSet(w), preimages: newSortedSet(w), sizes: map[larchain.Address]int{}}
	defer s.footprints.close()
	defer s.preimages.close()
	for _, a := range x.Accounts {
		if a.CodeBefore != nil {
			s.sizes[a.Address] = len(a.CodeBefore.Bytes())
		}
	}
	if w.fail(x.Rerun(vm.Hooks{Tick: w.tick, Enter: s.enter, Exit: s.exit, Step: s.step})) != nil {
		return
	}
	next, stop := iter.Pull(s.footprints.all())
	defer stop()
	writeTree(w, x, false, func(f *Frame) {
		if record, ok := next(); ok { // or else w has the failure
			s.writeFrame(f, record[binary.Size(s.begun):])
		}
	}, func(*Frame) {})
}

// writeFrame writes what comes between a frame's outcome and its calls.
func (s *surveyor) writeFrame(f *Frame, footprint []byte) {
	w := s.w
	if s.WithLog && len(f.Logs) > 0 {
		writeLogs(w, f.Logs)
	}
	if f.Value != nil {
		w.word(`,"value":`, f.Value)
	}
	w.raw(",")
	w.raw(string(footprint))
	// As in geth, the outermost call is never marked.
	if f.Depth > 0 && strings.Contains(f.Error, "out of gas") {
		w.raw(`,"outOfGas":true`)
	} else {
		w.raw(`,"outOfGas":false`)
	}
	if f.Depth == 0 && !s.preimages.isEmpty() {
		w.raw(`,"keccak":[`)
		for data := range s.preimages.all() {
			w.comma()
			if w.hex("", data); w.spill() != nil {
				return
			}
		}
		w.raw("]")
	}
}
