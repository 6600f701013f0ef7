package indexsim

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"

	"github.com/larchain/tracewell/internal/lab/dishonest"
	"github.com/larchain/tracewell/internal/larchain/chainindex"
	"github.com/larchain/tracewell/internal/proof/item"
)

// Liars returns a [Network.Lie] for a network in which a share of the holders lie in every answer,
// mostly in ways that are well formed. The seed and the question fix each lie, so a run can be repeated.
func Liars(seed uint64, share float64) func(chainindex.Question, int, item.Part) item.Part {
	return func(q chainindex.Question, attempt int, honest item.Part) item.Part {
		random := rand.New(rand.NewChaCha8(sha256.Sum256(q.Append(fmt.Appendf(nil, "%d %d ", seed, attempt)))))
		if random.Float64() >= share {
			return honest
		}
		return dishonest.FalseAnswer(q, honest, random)
	}
}
