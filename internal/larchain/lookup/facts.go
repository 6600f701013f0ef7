package lookup

import (
	"bytes"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/bundle"
	"github.com/larchain/tracewell/internal/larchain/chainindex"
	"github.com/larchain/tracewell/internal/larchain/vm"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/index"
	"github.com/larchain/tracewell/internal/proof/smt"
)

// Facts is as much of the state after one block as has been proved against its state root. It is safe for concurrent use.
type Facts struct {
	mu     sync.Mutex
	proven history.Proven
	header *larchain.Header
	nodes  smt.Partial
	codes  map[larchain.Hash]*vm.Code
	// cleared has the keys whose absence only the block's replay has proved. [Facts.Encode] cannot write that.
	cleared map[smt.Path]bool
}

// ChainID returns the chain of the block's header, once that has been proved.
func (f *Facts) ChainID() uint64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.proven.ChainID()
}

// UnsignedID is [history.Proven.UnsignedID], once the block's header has been proved.
func (f *Facts) UnsignedID() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.proven.UnsignedID()
}

// Header returns the block's header, if that has been proved.
func (f *Facts) Header() (larchain.Header, bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.header == nil {
		return larchain.Header{}, false
	}
	return *f.header, true
}

// Peek returns a key's value, and its account's code if that is wanted, and whether those are proved. If not, it returns nothing.
func (f *Facts) Peek(key larchain.Key, withCode bool) (value []byte, code *vm.Code, proved bool) {
	value, code, gap := f.get(smt.Path(key.Path()), withCode)
	if gap != nil {
		return nil, nil, false
	}
	return value, code, true
}

// get returns a proved value and code, or else the gap in the proof. If only the code is missing,
// the value comes with a gap at a term's depth: any block that touched the account has the code.
func (f *Facts) get(path smt.Path, withCode bool) (value []byte, code *vm.Code, gap *smt.Gap) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.header == nil {
		return nil, nil, &smt.Gap{}
	} else if f.cleared[path] {
		return nil, nil, nil
	}
	if value, gap = f.nodes.Get(f.header.StateRoot, path); gap != nil || !withCode {
		return value, nil, gap
	}
	hash := chainindex.CodeOf(value)
	if code = f.codes[hash]; code == nil && hash != (larchain.Hash{}) {
		gap = &smt.Gap{Depth: index.TermBits}
	}
	return value, code, gap
}

// Size returns about the bytes that the facts take in memory.
func (f *Facts) Size() int {
	const nodeSize = 160
	f.mu.Lock()
	defer f.mu.Unlock()
	size := f.nodes.Len() * nodeSize
	for _, code := range f.codes {
		size += len(code.Bytes())
	}
	return size
}

// ErrUnproved says that the facts have no pieces that prove a key or its code.
var ErrUnproved = errors.New("a key or its code has not been proved")

// Encode returns the block's place in the history, and the header with the proofs of some keys. No hash is written twice.
func (f *Facts) Encode(keys []larchain.Key, withCode bool) (history.Proven, []byte, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.header == nil {
		return f.proven, nil, ErrUnproved
	}
	paths := make([]larchain.Hash, len(keys))
	for i, key := range keys {
		paths[i] = key.Path()
	}
	var (
		written smt.Partial
		pieces  []byte
		count   uint64
	)
	root, codes := f.header.StateRoot, map[larchain.Hash]*vm.Code{}
	for _, path := range slices.SortedFunc(slices.Values(paths), compareHashes) {
		if _, gap := written.Get(root, smt.Path(path)); gap != nil {
			from := smt.Prefix{Path: smt.Path(path), Depth: gap.Depth}
			piece, proved := f.nodes.Piece(root, from)
			if !proved {
				return f.proven, nil, ErrUnproved
			}
			written.Add(from, piece)
			pieces, count = piece.Append(append(pieces, path[:]...), from), count+1
		}
		if value, _ := written.Get(root, smt.Path(path)); withCode {
			codes[chainindex.CodeOf(value)] = f.codes[chainindex.CodeOf(value)]
		}
	}
	delete(codes, larchain.Hash{})
	b := append(binary.AppendUvarint(bundle.AppendHeader(nil, *f.header), count), pieces...)
	b = binary.AppendUvarint(b, uint64(len(codes)))
	for _, hash := range slices.SortedFunc(maps.Keys(codes), compareHashes) {
		if codes[hash] == nil {
			return f.proven, nil, ErrUnproved
		}
		b = codec.AppendBytes(b, codes[hash].Bytes())
	}
	return f.proven, b, nil
}

func compareHashes(a, b larchain.Hash) int { return bytes.Compare(a[:], b[:]) }

// ReadFacts takes what [Facts.Encode] wrote, and checks it against a proved header. It is worthless if r has failed.
func ReadFacts(r *codec.Reader, proven history.Proven) (*Facts, error) {
	header, err := bundle.ReadHeader(r, proven)
	if err != nil {
		return nil, err
	}
	const maxKeys = 2 * larchain.MaxBlockWeight / larchain.KeyWeight
	f := &Facts{proven: proven, header: &header, codes: map[larchain.Hash]*vm.Code{}}
	for count := r.Int(maxKeys); count > 0 && r.Err() == nil; count-- {
		from := smt.Prefix{Path: r.Hash()}
		_, gap := f.nodes.Get(header.StateRoot, from.Path)
		if gap == nil {
			r.Fail("a key is proved twice")
			break
		}
		from.Depth = gap.Depth
		if piece := smt.ReadPiece(r, from); r.Err() == nil && f.nodes.Add(from, piece) != gap.Hash {
			r.Fail("a key's proof does not lead to the block's state root")
		}
	}
	for count := r.Int(maxKeys); count > 0 && r.Err() == nil; count-- {
		code := r.Bytes()
		hash := larchain.CodeHash(code)
		f.codes[hash] = vm.NewCode(hash, code)
	}
	return f, nil
}
