package remote

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/rpc"

	"github.com/larchain/tracewell/internal/base/beat"
)

const (
	// callTimeout is twice the time after which geth itself gives up on a request.
	callTimeout = time.Minute
	// longestBackoff is the window of the usual rate limits. go-ethereum's client does not show a Retry-After.
	longestBackoff = time.Second
)

// The codes of EIP-1474's "limit exceeded", and of history that is dropped under EIP-4444.
const codeLimited, codePruned = -32005, 4444

// noSuchMethod has the codes of JSON-RPC's "not found", EIP-1474's "not supported", and Besu's "not enabled".
var noSuchMethod = []int{-32601, -32004, -32604}

// errNone stands for a result of null.
var errNone = errors.New("it has none")

// call waits while the node asks for fewer requests. To fail would waste the answers for all the later blocks that are in hand.
func (n *Node) call(ctx context.Context, method string, args ...any) (result json.RawMessage, err error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	for backoff := longestBackoff / 8; ; backoff = min(2*backoff, longestBackoff) {
		err = n.client.CallContext(ctx, &result, method, args...)
		if err == nil && string(result) == "null" {
			return nil, errNone
		} else if !refusalOf(err).limited() || beat.Sleep(ctx, backoff/2+rand.N(backoff/2)) != nil { //nolint:gosec // it only spreads the calls
			return result, err
		}
	}
}

// read is [Node.call], and decodes the result.
func (n *Node) read(ctx context.Context, into any, method string, args ...any) error {
	result, err := n.call(ctx, method, args...)
	if err != nil {
		return err
	}
	return json.Unmarshal(result, into)
}

// A refusal is what a node or its proxy said against a call. It is zero for any other failure.
type refusal struct{ status, code int }

func refusalOf(err error) refusal {
	if refused, ok := errors.AsType[rpc.Error](err); ok {
		return refusal{code: refused.ErrorCode()}
	}
	refused, _ := errors.AsType[rpc.HTTPError](err)
	var body struct{ Error struct{ Code int } }
	_ = json.Unmarshal(refused.Body, &body) // a proxy's may be any text
	return refusal{refused.StatusCode, body.Error.Code}
}

func (r refusal) limited() bool {
	return r.status == http.StatusTooManyRequests || r.code == codeLimited
}

// ofMethod reports whether the method is missing, or is not on a proxy's list.
func (r refusal) ofMethod() bool {
	statuses := []int{http.StatusBadRequest, http.StatusForbidden, http.StatusNotFound, http.StatusMethodNotAllowed, http.StatusNotImplemented}
	return !r.limited() && (slices.Contains(noSuchMethod, r.code) || slices.Contains(statuses, r.status))
}

// lacksBlock reports whether an error says that the node does not have a block.
func lacksBlock(err error) bool { return errors.Is(err, errNone) || refusalOf(err).code == codePruned }

// declined is [lacksBlock], or any other error in which the node answers. Not every client has a code for a dropped block.
func declined(err error) bool {
	r := refusalOf(err)
	return errors.Is(err, errNone) || r.code != 0 && !r.limited()
}

// failed words an error without the URL, which may hold a key, and with no more of the node's text than a line.
func failed(what string, err error) error {
	if call, ok := errors.AsType[*url.Error](err); ok {
		err = call.Err
	}
	return fmt.Errorf("asking the Ethereum node for %s: %.300q", what, err.Error())
}
