package fetch

import (
	"context"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
)

// An Observer watches a [Fetcher]. Each method gets the context of the call
// that caused it, must be quick, and must not call the Fetcher. Calls of Asked
// and Banned come in the order in which they took effect.
type Observer interface {
	// Asked comes before each request is sent.
	Asked(ctx context.Context, peer transport.Contact)
	// Consumed comes before each piece of a reply is checked.
	Consumed(ctx context.Context, c Consumption)
	// Disputed comes for a reply whose path misses the checkpoint. It stands for the one call of its sender's fork check.
	// Until a second history is proved, that peer is asked nothing else, and is banned within [ForkCheckTime].
	Disputed(ctx context.Context, peer transport.Contact)
	// Banned comes for each invalid reply.
	Banned(ctx context.Context, peer transport.Contact, why error)
	// Fetched comes at the end of each Get or From.
	Fetched(ctx context.Context, key item.Key, t Timing, err error)
}

// A Consumption is one part on its way to the verifier.
type Consumption struct {
	From  transport.Contact
	Key   item.Key
	Index int
	// Proof is the history proof that came with part 0, for a checkpoint of size Known.
	Proof []byte
	Known uint64
	Part  item.Part
	// Size is the bytes that the part and its proof took in the reply.
	Size int
	// Broken means that there is no part to check: it does not decode, or the
	// reply ended cleanly before it.
	Broken bool
	// Question is set if the part is an answer to it, which is judged only later, if at all.
	Question []byte
}

// Unobserved is the Observer that does nothing. Embed it to watch only some events.
type Unobserved struct{}

// Asked implements [Observer].
func (Unobserved) Asked(context.Context, transport.Contact) {}

// Consumed implements [Observer].
func (Unobserved) Consumed(context.Context, Consumption) {}

// Disputed implements [Observer].
func (Unobserved) Disputed(context.Context, transport.Contact) {}

// Banned implements [Observer].
func (Unobserved) Banned(context.Context, transport.Contact, error) {}

// Fetched implements [Observer].
func (Unobserved) Fetched(context.Context, item.Key, Timing, error) {}
