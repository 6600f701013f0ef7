package lookup

import (
	"context"
	"sync"

	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/chainindex"
	"github.com/larchain/tracewell/internal/proof/index"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/proof/smt"
)

// A State is the state after one block, as far as it has been read. It
// is safe for concurrent use, and later reads reuse what earlier ones proved.
type State struct {
	client Client
	block  uint64

	mu     sync.Mutex // guards the rest
	header *larchain.Header
	nodes  smt.Partial
	codes  map[larchain.Hash][]byte
	// pieces and hints are the answers that came with no proof, and that nothing has judged yet.
	pieces []pieceClaim
	hints  map[index.Column][]hintClaim
}

// At returns the state after a final block. It sends nothing.
func (c Client) At(block uint64) *State {
	return &State{client: c, block: block, codes: map[larchain.Hash][]byte{}, hints: map[index.Column][]hintClaim{}}
}

// Value returns the value under a key, or nothing if it is absent. Either is proved against the block's state root.
func (s *State) Value(ctx context.Context, key larchain.Key) ([]byte, error) {
	value, _, err := s.read(ctx, smt.Path(key.Path()), false)
	return value, err
}

// Account returns an account with its code, both proved. The caller must not change the code.
func (s *State) Account(ctx context.Context, address larchain.Address) (larchain.Account, []byte, error) {
	value, code, err := s.read(ctx, smt.Path(larchain.AccountKey(address).Path()), true)
	if err != nil {
		return larchain.Account{}, nil, err
	}
	account, err := larchain.ParseAccount(value)
	return account, code, err
}

func (s *State) read(ctx context.Context, path smt.Path, withCode bool) (value, code []byte, err error) {
	r := s.newRead(path, withCode)
	if err := r.run(ctx); err != nil {
		return nil, nil, err
	}
	value, code, _ = s.known(path, withCode)
	return value, code, nil
}

// known returns a proved value and code, or else the gap in the proof. If only the
// code is missing, the gap is at a term's depth: any block that touched the account has it.
func (s *State) known(path smt.Path, withCode bool) (value, code []byte, gap *smt.Gap) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.header == nil {
		return nil, nil, &smt.Gap{}
	}
	if value, gap = s.nodes.Get(s.header.StateRoot, path); gap != nil || !withCode {
		return value, nil, gap
	}
	hash := chainindex.CodeOf(value)
	code, ok := s.codes[hash]
	if !ok && hash != (larchain.Hash{}) {
		return nil, nil, &smt.Gap{Depth: index.TermBits}
	}
	return value, code, nil
}

// add files a piece and its code, and returns its top. The header must be proved, if the piece is whole.
func (s *State) add(q chainindex.PieceQuestion, piece smt.Piece, header larchain.Header, blobs []item.Blob) smt.Hash {
	s.mu.Lock()
	defer s.mu.Unlock()
	if q.Whole() && q.Block == s.block {
		s.header = &header
	}
	for _, blob := range blobs {
		s.codes[larchain.Hash(blob.Hash())] = blob.Bytes()
	}
	return s.nodes.Add(q.From, piece)
}

func (s *State) hasHeader() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.header != nil
}
