// Package chainindex is Larchain's side of the index: a block's terms, the tiles of
// block 0's state, the verifier of pages and tiles, and a holder's answers to readers.
//
// docs/protocol/index.md specifies the formats. Package lookup is the reader.
package chainindex

import (
	"crypto/sha256"
	"fmt"

	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/vm"
	"github.com/larchain/tracewell/internal/proof/index"
)

// What a term can be to a transaction.
const (
	// Touched is an account that it read or wrote, even in a call that reverted or to price a step.
	Touched = index.Touched
	// Emitter is the address of one of its logs, and Topic a topic of one.
	Emitter index.Roles = 2
	Topic   index.Roles = 4
	// Hash is its hash. A block's hash counts as that of transaction 0, even if there is none.
	Hash index.Roles = 8
)

// A Subject is an address or a log's topic. An address is the same subject as the topic that has it in its last 20 bytes.
type Subject larchain.Hash

const addressStart = len(Subject{}) - len(larchain.Address{})

// SubjectOf returns an address as a subject.
func SubjectOf(a larchain.Address) (s Subject) {
	copy(s[addressStart:], a[:])
	return s
}

// Term returns the subject's term. An address has that of its account's path, so one row gives its whole history.
func (s Subject) Term() index.Term {
	if [addressStart]byte(s[:]) == [addressStart]byte{} {
		return index.TermOf(larchain.AccountKey(larchain.Address(s[addressStart:])).Path())
	}
	return index.TermOf(sha256.Sum256(s[:]))
}

// RolesIn returns what the subject is to a transaction. It compares all 32 bytes, so it tells a match from a collision of terms.
func (s Subject) RolesIn(x *vm.Execution) (roles index.Roles) {
	subjects(x, func(other Subject, role index.Roles) {
		if other == s {
			roles |= role
		}
	})
	return roles
}

func subjects(x *vm.Execution, visit func(Subject, index.Roles)) {
	for i := range x.Accounts {
		visit(SubjectOf(x.Accounts[i].Address), Touched)
	}
	for _, log := range x.Receipt.Logs {
		visit(SubjectOf(log.Address), Emitter)
		for _, topic := range log.Topics {
			visit(Subject(topic), Topic)
		}
	}
}

// Notes returns the terms of a block, given the hash and the execution of every transaction.
func Notes(header larchain.Header, txHashes []larchain.Hash, executions []*vm.Execution) ([]index.Note, error) {
	if len(executions) != header.TxCount || len(txHashes) != header.TxCount || len(executions) > 0 && executions[0] == nil {
		return nil, fmt.Errorf("indexing block %d needs the executions of all its transactions", header.Number)
	}
	notes := append(make([]index.Note, 0, 1+16*len(executions)), index.Note{Term: index.TermOf(header.Hash()), Roles: Hash})
	for i, x := range executions {
		notes = append(notes, index.Note{Term: index.TermOf(txHashes[i]), Tx: uint16(i), Roles: Hash})
		subjects(x, func(s Subject, role index.Roles) {
			notes = append(notes, index.Note{Term: s.Term(), Tx: uint16(i), Roles: role})
		})
		for j := range x.Slots {
			notes = append(notes, index.Note{Term: index.TermOf(larchain.SlotKey(x.Slots[j].Address, x.Slots[j].Slot).Path())})
		}
	}
	return notes, nil
}
