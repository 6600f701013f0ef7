// Package light is the light client: a [query.Backend] that trusts only a root
// file, and verifies all that peers give it.
package light

import (
	"context"
	"errors"

	"github.com/larchain/tracewell/internal/evidence"
	"github.com/larchain/tracewell/internal/fetch"
	"github.com/larchain/tracewell/internal/history"
	"github.com/larchain/tracewell/internal/item"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/bundle"
	"github.com/larchain/tracewell/internal/query"
	"github.com/larchain/tracewell/internal/transport"
)

// Config sets up a client that keeps nothing on disk.
type Config struct {
	Root *history.Root
	// Conn belongs to the client from then on.
	Conn transport.Conn
	// Observer, if not nil, is told what each request does.
	Observer fetch.Observer
}

// A Client is safe for concurrent use. It shares nothing with other clients,
// and has no traffic or timers while it is not asked anything.
//
// A request goes on until its context's deadline, and is then refused. So every
// error is a [*query.Refusal], unless the context was cancelled.
type Client struct {
	endpoint *transport.Endpoint
	fetcher  *fetch.Fetcher
	folder   *folder // nil if nothing is kept
}

// New returns a client that knows only the root file.
func New(c Config) *Client {
	endpoint := transport.New(c.Conn, transport.Config{})
	return &Client{
		endpoint: endpoint,
		fetcher:  fetch.New(fetch.Config{Root: c.Root, Endpoint: endpoint, Verifier: bundle.Verifier{}, Observer: c.Observer}),
	}
}

// Close saves the client's state, if it has a folder, and closes its socket.
func (c *Client) Close() error {
	c.fetcher.Close()
	err := c.endpoint.Close()
	if c.folder != nil {
		err = errors.Join(err, c.folder.save(c.fetcher))
	}
	return err
}

// RoutingSize returns the bytes that the client's addresses and bans take when saved.
func (c *Client) RoutingSize() int {
	return len(c.fetcher.SaveRoutes()) + len(c.fetcher.SaveBans(fetch.ThisChain)) + len(c.fetcher.SaveBans(fetch.ThisRoot))
}

// Locate implements [query.Backend].
func (c *Client) Locate(ctx context.Context, hash larchain.Hash) (query.Position, error) {
	defer c.keep()
	result, err := c.fetcher.Get(ctx, fetch.Want{Key: item.LocatorKey(hash)})
	if errors.Is(err, fetch.ErrNotFound) && !errors.Is(err, context.Canceled) {
		return query.Position{}, query.Refuse(query.NotFound,
			"the peers do not know %v; a new transaction can be traced once 128 blocks have followed it", hash)
	} else if err != nil {
		return query.Position{}, refusal(err, "the position of %v", hash)
	}
	at, _ := bundle.Located(result.Check)
	if at.WholeBlock {
		at.Index = query.WholeBlock
	}
	return query.Position{Block: at.Block, Index: at.Index}, nil
}

// Replay implements [query.Backend].
func (c *Client) Replay(ctx context.Context, number uint64, txs int) (*query.Block, error) {
	if number == 0 {
		return nil, query.Refuse(query.Unsupported, "block 0 has no transactions, and peers do not store it")
	}
	defer c.keep()
	want := fetch.Want{Key: item.BundleKey(number), Parts: 1 + txs}
	covered := number < c.fetcher.Anchor().Size()
	result, err := c.fetcher.Get(ctx, want)
	if !covered && errors.Is(err, fetch.ErrNotFound) {
		// Only a checkpoint can tell a block that is still to come from one that is missing.
		var newest uint64
		if newest, err = c.Newest(ctx); err != nil {
			return nil, err
		} else if number > newest {
			return nil, query.Refuse(query.TooRecent,
				"the newest checkpoint ends at block %d; block %d can be traced once 128 blocks have followed it", newest, number)
		}
		result, err = c.fetcher.Get(ctx, want)
	}
	if err != nil {
		return nil, refusal(err, "block %d", number)
	}
	b, _ := bundle.Replayed(result.Check)
	return blockOf(b, func(index int) ([]byte, error) { return evidence.Encode(result.Header, b, index) }), nil
}

func blockOf(b bundle.Block, evidence func(index int) ([]byte, error)) *query.Block {
	return &query.Block{Header: b.Header(), TxHashes: b.TxHashes(), Executions: b.Executions(), Size: item.Size(b.Parts()), Evidence: evidence}
}
