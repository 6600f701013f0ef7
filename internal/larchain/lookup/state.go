package lookup

import (
	"context"
	"sync/atomic"

	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/chainindex"
	"github.com/larchain/tracewell/internal/larchain/vm"
	"github.com/larchain/tracewell/internal/proof/index"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/proof/smt"
)

// A State is the state after one block, as far as it has been read. It
// is safe for concurrent use, and later reads reuse what earlier ones proved.
type State struct {
	client Client
	block  uint64

	// hinted says that the index has answered the last read that waited for it.
	hinted  atomic.Bool
	deserts deserts

	Facts // whose mutex guards the rest too
	// reading has a channel for each key that is being read, which is closed when that read ends.
	reading map[smt.Path]chan struct{}
	guesses map[index.Term][]byte
	// pieces and hints are the answers that came with no proof, and that nothing has judged yet.
	pieces []pieceClaim
	hints  map[index.Column][]hintClaim
}

// At returns the state after a final block. It sends nothing.
func (c Client) At(block uint64) *State {
	if c.Sources == nil {
		c.Sources = new(Sources)
	}
	s := &State{client: c, block: block, reading: map[smt.Path]chan struct{}{}, guesses: map[index.Term][]byte{}, hints: map[index.Column][]hintClaim{}}
	s.codes, s.cleared = map[larchain.Hash]*vm.Code{}, map[smt.Path]bool{}
	return s
}

// Value returns the value under a key, or nothing if it is absent. Either is proved against the block's state root.
func (s *State) Value(ctx context.Context, key larchain.Key) ([]byte, error) {
	err := s.Prove(ctx, key, false, nil)
	value, _, _ := s.Facts.Peek(key, false)
	return value, err
}

// Account returns an account with its code, both proved. The caller must not change the code.
func (s *State) Account(ctx context.Context, address larchain.Address) (larchain.Account, []byte, error) {
	if err := s.Prove(ctx, larchain.AccountKey(address), true, nil); err != nil {
		return larchain.Account{}, nil, err
	}
	value, code, _ := s.Facts.Peek(larchain.AccountKey(address), true)
	account, err := larchain.ParseAccount(value)
	return account, code.Bytes(), err
}

// awaitTurn waits until nobody else reads a key. Tools ask for an account's balance, nonce and code at once.
func (s *State) awaitTurn(ctx context.Context, path smt.Path) (end func(), err error) {
	own := make(chan struct{})
	for {
		s.mu.Lock()
		other, busy := s.reading[path]
		if !busy {
			s.reading[path] = own
		}
		s.mu.Unlock()
		if !busy {
			break
		}
		select {
		case <-other:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.reading, path)
		close(own)
	}, nil
}

// Peek is [Facts.Peek], but returns a guess at what is not proved, if it has one.
func (s *State) Peek(key larchain.Key, withCode bool) (value []byte, code *vm.Code, proved bool) {
	path := smt.Path(key.Path())
	value, code, gap := s.known(path, withCode)
	if gap != nil && value == nil {
		if value, _ = s.guess(path); withCode {
			code = s.code(chainindex.CodeOf(value))
		}
	}
	return value, code, gap == nil
}

func (s *State) guess(path smt.Path) (value []byte, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	value, ok = s.guesses[index.TermOf(path)]
	return value, ok
}

func (s *State) addGuesses(guesses map[index.Term][]byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for term, value := range guesses {
		if _, known := s.guesses[term]; !known {
			s.guesses[term] = value
		}
	}
}

// known is [Facts.get], with the code that the network has kept.
func (s *State) known(path smt.Path, withCode bool) (value []byte, code *vm.Code, gap *smt.Gap) {
	if value, code, gap = s.get(path, withCode); gap != nil && value != nil {
		if code = s.code(chainindex.CodeOf(value)); code != nil {
			gap = nil
		}
	}
	return value, code, gap
}

// code returns the code that has a hash, if it is at hand.
func (s *State) code(hash larchain.Hash) *vm.Code {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.codes[hash] == nil && s.client.Codes != nil {
		if blob, ok := s.client.Codes.Blob(item.BlobHash(hash)); ok {
			s.addCode(blob)
		}
	}
	return s.codes[hash]
}

// addCode needs the mutex.
func (s *State) addCode(blob item.Blob) {
	hash := larchain.Hash(blob.Hash())
	if s.codes[hash] = blob.Note(func() any { return vm.NewCode(hash, blob.Bytes()) }).(*vm.Code); s.client.Codes != nil {
		s.client.Codes.Used(blob)
	}
}

// bringsHeader reports whether a question's answer has the state's header, which no read can do without.
func (s *State) bringsHeader(q chainindex.Question) bool {
	piece, ok := q.(chainindex.PieceQuestion)
	return ok && piece.Whole() && piece.Block == s.block
}

// add files a piece and its code, and returns its top. The header must be proved, if the piece is whole.
func (s *State) add(q chainindex.PieceQuestion, piece smt.Piece, header larchain.Header, reply Reply) smt.Hash {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.bringsHeader(q) {
		s.header, s.proven = &header, reply.Header
	}
	for _, blob := range reply.Blobs {
		s.addCode(blob)
	}
	if piece.Leaf != nil && piece.Leaf.Path == q.From.Path {
		s.guesses[index.TermOf(q.From.Path)] = piece.Leaf.Value
	}
	return s.nodes.Add(q.From, piece)
}
