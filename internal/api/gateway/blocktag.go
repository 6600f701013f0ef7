package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/base/jsonrpc"
	"github.com/larchain/tracewell/internal/larchain"
)

// A BlockTag is a block argument: a hex number, a block's hash, "earliest", or
// one of the words for the newest block. The zero BlockTag is "latest".
type BlockTag struct {
	number *uint64
	hash   *larchain.Hash
	final  bool
}

// UnmarshalText implements [encoding.TextUnmarshaler].
func (t *BlockTag) UnmarshalText(text []byte) error {
	*t = BlockTag{}
	switch string(text) {
	case "latest", "pending":
		return nil
	case "safe", "finalized":
		t.final = true
		return nil
	case "earliest":
		t.number = new(uint64)
		return nil
	}
	if len(text) > len("0xffffffffffffffff") {
		t.hash = new(larchain.Hash)
		return t.hash.UnmarshalText(text)
	}
	t.number = new(uint64)
	return (*larchain.Quantity)(t.number).UnmarshalText(text)
}

// UnmarshalJSON reads a string, or an object of EIP-1898. Its requireCanonical
// always holds, since no other block can be found by its hash.
func (t *BlockTag) UnmarshalJSON(value []byte) error {
	var text string
	if json.Unmarshal(value, &text) == nil {
		if string(value) == "null" {
			return nil
		}
		return t.UnmarshalText([]byte(text))
	}
	if value[0] != '{' {
		return errors.New(`a block is a string, such as "0x64" or "latest"`)
	}
	var object struct {
		BlockNumber *string
		BlockHash   *larchain.Hash
	}
	switch err := json.Unmarshal(value, &object); {
	case err != nil:
		return err
	case (object.BlockNumber == nil) == (object.BlockHash == nil):
		return errors.New("give either blockNumber or blockHash")
	case object.BlockNumber != nil:
		return t.UnmarshalText([]byte(*object.BlockNumber))
	}
	*t = BlockTag{hash: object.BlockHash}
	return nil
}

// hashFirst returns a method whose first argument, if it is a string, must be a hash. A [BlockTag] reads the start of one as a number.
func hashFirst(method jsonrpc.Method) jsonrpc.Method {
	return func(ctx context.Context, p jsonrpc.Params) (any, error) {
		if len(p) > 0 && p[0][0] == '"' {
			if err := p[:1].Read(1, new(larchain.Hash)); err != nil {
				return nil, err
			}
		}
		return method(ctx, p)
	}
}

// String names the block as go-ethereum's errors do.
func (t BlockTag) String() string {
	switch {
	case t.number != nil:
		return fmt.Sprintf("#%d", *t.number)
	case t.hash != nil:
		return t.hash.String()
	}
	return "latest"
}

// A fullNode is a backend that has newer blocks than the final ones, which are all that a light client has.
type fullNode interface {
	Final() uint64
	// OnOneChain calls answer, perhaps again, so that no reorg has come between its reads.
	OnOneChain(ctx context.Context, answer func(context.Context) (any, error)) (any, error)
}

// onOneChain returns a method that answers from a single chain. Final blocks are all of one.
func onOneChain(b query.Backend, method jsonrpc.Method) jsonrpc.Method {
	node, hasNewer := b.(fullNode)
	if !hasNewer {
		return method
	}
	return func(ctx context.Context, p jsonrpc.Params) (any, error) {
		return node.OnOneChain(ctx, func(ctx context.Context) (any, error) { return method(ctx, p) })
	}
}

// Resolve returns the number of the block that the tag names.
func (t BlockTag) Resolve(ctx context.Context, b query.Backend) (uint64, error) {
	node, hasNewer := b.(fullNode)
	switch {
	case t.final && hasNewer:
		return node.Final(), nil
	case t.number != nil:
		return *t.number, nil
	case t.hash == nil:
		return b.Newest(ctx)
	}
	at, err := query.Locate(ctx, b, *t.hash)
	if err == nil && at.Index != query.WholeBlock {
		err = query.Refuse(query.NotFound, "%v is the hash of a transaction, not of a block", t.hash)
	}
	return at.Block, err
}
