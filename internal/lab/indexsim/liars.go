package indexsim

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/larchain/tracewell/internal/larchain/chainindex"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/index"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/proof/smt"
)

// Liars returns a [Network.Lie] for a network in which a share of the holders lie in every answer,
// mostly in ways that are well formed. The seed and the question fix each lie, so a run can be repeated.
func Liars(seed uint64, share float64) func(chainindex.Question, int, item.Part) item.Part {
	return func(q chainindex.Question, attempt int, honest item.Part) item.Part {
		random := rand.New(rand.NewChaCha8(sha256.Sum256(q.Append(fmt.Appendf(nil, "%d %d ", seed, attempt)))))
		if random.Float64() >= share {
			return honest
		}
		if lie := lieTo(q, honest, random); lie != nil {
			return item.Part{Data: lie}
		}
		changed := slices.Clone(honest.Data)
		changed[random.IntN(len(changed))] ^= 1 << random.IntN(8)
		return item.Part{Data: changed, Blobs: honest.Blobs}
	}
}

// lieTo returns a well-formed lie, or nil to have a bit changed instead.
func lieTo(q chainindex.Question, honest item.Part, random *rand.Rand) []byte {
	switch kind := random.IntN(5); q := q.(type) {
	case chainindex.HintQuestion:
		switch {
		case kind == 0: // it has no page
			return binary.AppendUvarint(nil, q.Mask)
		case kind <= 2: // nothing was touched
			return []byte{0}
		case kind == 3 && len(honest.Data) > 1: // the last block touched the key itself, so that older ones seem not to matter
			return append(slices.Clone(honest.Data[:len(honest.Data)-1]), index.TermBits)
		}
	case chainindex.RowsQuestion:
		if kind <= 1 { // it has no page
			return []byte{0}
		}
	case chainindex.PieceQuestion:
		piece, _, err := q.Read(honest, history.Proven{})
		switch {
		case kind == 0: // the bundle does not reach there, or is too heavy
			return []byte{byte(1 + random.IntN(2))}
		case err != nil:
			return nil
		case kind == 1: // the key is absent
			piece.End, piece.Leaf = smt.Hash{}, nil
		case kind == 2: // it has another value
			piece.Leaf = &smt.Write{Path: q.From.Path, Value: []byte{1, 0}}
		case kind == 3: // a true hash that opens nothing, and a false origin if it is a leaf's
			piece = smt.Piece{End: piece.Top(q.From), Origin: smt.Prefix{Path: q.From.Path, Depth: 256}}
			piece.Origin.Path[3]++
		default:
			return nil
		}
		return piece.Append([]byte{0}, q.From)
	}
	return nil
}
