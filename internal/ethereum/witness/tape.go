package witness

import (
	"errors"
	"fmt"
	"sync"

	"github.com/ethereum/go-ethereum/common"
)

// A Kind is what a hash names.
type Kind int

// The kinds of preimage.
const (
	TrieNode Kind = iota
	Header
	Code
)

func (k Kind) String() string { return [...]string{"trie node", "header", "code"}[k] }

// A Ref names a preimage.
type Ref struct {
	Kind Kind
	Hash common.Hash
	// Owner and Path say where a trie node is, for a database that keeps nodes by place: the
	// hash of its account's address, or zero in the accounts' trie; and the nibbles from the root.
	Owner common.Hash
	Path  []byte
}

// A Source is what witnesses are cut from. It returns nothing for what it lacks. Nobody may change what it has returned.
type Source func(Ref) ([]byte, error)

// A Tape gives a replay the preimages that it asks for, each from the part that is the first to need it.
//
// geth runs on with zeros after a failed read. So the first failure sticks, and nothing that a
// replay has worked out counts until [Tape.Err] has been nil after it. A Tape is safe for concurrent use.
type Tape struct {
	source Source

	mu    sync.Mutex
	known Set
	// part has what was recorded since the last cut, or what was loaded and is still unread.
	part Set
	err  error
}

// NewRecorder returns a tape that reads from a source, for [Tape.Cut].
func NewRecorder(source Source) *Tape { return &Tape{source: source, known: newSet(), part: newSet()} }

// NewReader returns a tape that has only what [Tape.Load] gives it.
func NewReader() *Tape { return NewRecorder(nil) }

// Cut returns what a recorder has read for the first time since the last cut.
func (t *Tape) Cut() Set {
	t.mu.Lock()
	defer t.mu.Unlock()
	part := t.part
	t.part = newSet()
	return part
}

// Load gives a reader its next part, which it takes over.
func (t *Tape) Load(part Set) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.part = part
}

// Finish fails unless a reader's part had all that was asked for, and nothing more.
func (t *Tape) Finish() error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if spare := len(t.part.Nodes) + len(t.part.Code); t.err == nil && spare > 0 {
		return fmt.Errorf("%d of its nodes and codes are not needed", spare)
	}
	return t.err
}

// Err returns the first failure.
func (t *Tape) Err() error {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.err
}

// Fail makes err stick, unless it is nil or an earlier one has. It returns the one that sticks.
func (t *Tape) Fail(err error) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.err == nil {
		t.err = err
	}
	return t.err
}

var errMissing = errors.New("it is missing")

// Get returns a preimage, which the caller must not change.
func (t *Tape) Get(r Ref) (preimage []byte, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	known, part := t.known.Nodes, t.part.Nodes
	if r.Kind == Code {
		known, part = t.known.Code, t.part.Code
	}
	if preimage = known[r.Hash]; preimage != nil || t.err != nil {
		return preimage, t.err
	}
	if t.source != nil {
		preimage, err = t.source(r)
		part[r.Hash] = preimage
	} else {
		preimage = part[r.Hash]
		delete(part, r.Hash)
	}
	if err == nil && len(preimage) == 0 {
		err = errMissing
	}
	if err != nil {
		t.err = fmt.Errorf("%v %v: %w", r.Kind, r.Hash, err)
		return nil, t.err
	}
	known[r.Hash] = preimage
	return preimage, nil
}
