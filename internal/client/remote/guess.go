package remote

import (
	"context"
	"errors"

	"github.com/larchain/tracewell/internal/base/jsonrpc"
	"github.com/larchain/tracewell/internal/base/panics"
)

// errGuessed ends a method whose guess has been right, and so has its answer.
var errGuessed = errors.New("the newest block is the one that was guessed")

type (
	guessKey   struct{}
	guessedKey struct{}
)

// A guess runs a method at the newest block that is known, while the method itself waits to hear of a newer one.
// Otherwise a silent gateway would leave the others little of a request's time.
type guess struct {
	method jsonrpc.Method
	params jsonrpc.Params

	block   uint64
	cancel  context.CancelFunc // nil unless it has begun
	running panics.Group
	result  any
	err     error
}

// Guessing changes methods that use a [Client], so that they read on while that waits for a gateway's checkpoint.
func Guessing(methods jsonrpc.Methods) {
	for name, method := range methods {
		methods[name] = func(ctx context.Context, p jsonrpc.Params) (any, error) {
			g := &guess{method: method, params: p}
			if result, err := method(context.WithValue(ctx, guessKey{}, g), p); !errors.Is(err, errGuessed) {
				return result, err
			}
			return g.result, g.err
		}
	}
}

// begin ends any run at another block. It does nothing for a nil guess.
func (g *guess) begin(ctx context.Context, block uint64) {
	if g != nil && (g.cancel == nil || g.block != block) {
		g.stop()
		g.block = block
		ctx, g.cancel = context.WithCancel(context.WithValue(ctx, guessedKey{}, block))
		g.running.Go(func() { g.result, g.err = g.method(ctx, g.params) })
	}
}

// end takes the outcome of the wait, and returns its error, or errGuessed.
func (g *guess) end(newest uint64, err error) error {
	if g == nil || g.cancel == nil {
		return err
	}
	if err == nil && newest == g.block {
		g.running.Wait()
		err = errGuessed
	}
	g.stop()
	return err
}

func (g *guess) stop() {
	if g.cancel != nil {
		g.cancel()
		g.running.Wait()
		g.cancel = nil
	}
}
