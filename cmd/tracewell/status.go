package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/larchain/tracewell/internal/census"
	"github.com/larchain/tracewell/internal/item"
	"github.com/larchain/tracewell/internal/larchain/bundle"
	"github.com/larchain/tracewell/internal/transport"
)

func init() { register("status", "Show a network's peers, copies and lost blocks.", &statusCmd{}) }

type statusCmd struct {
	Root  string  `required:"" env:"TRACEWELL_ROOT" type:"path" placeholder:"FILE" help:"The network's root file."`
	JSON  bool    `name:"json" help:"Print JSON."`
	Block *uint64 `placeholder:"N" help:"List the peers that prove just now that they hold this block."`
}

func (c *statusCmd) Run(ctx context.Context) error {
	root, err := bundle.LoadRoot(c.Root)
	if err != nil {
		return err
	}
	conn, err := transport.Listen(":0")
	if err != nil {
		return err
	}
	endpoint := transport.New(conn, transport.Config{})
	defer endpoint.Close()
	taker := census.New(root, endpoint, bundle.Verifier{})
	defer taker.Close()
	if c.Block != nil {
		err = c.printHolders(ctx, taker)
	} else {
		err = c.printCensus(ctx, taker)
	}
	if errors.Is(err, census.ErrNoPeers) {
		return fmt.Errorf("%w: check that the network is up, and the bootstrap addresses in %s", err, c.Root)
	}
	return err
}

func (c *statusCmd) printCensus(ctx context.Context, taker *census.Taker) error {
	found, err := taker.Take(ctx)
	switch {
	case err != nil:
		return err
	case c.JSON:
		return json.NewEncoder(os.Stdout).Encode(found)
	}
	return found.Print(os.Stdout)
}

func (c *statusCmd) printHolders(ctx context.Context, taker *census.Taker) error {
	holders, err := taker.Holders(ctx, item.BundleKey(*c.Block))
	switch {
	case err != nil:
		return err
	case c.JSON:
		return json.NewEncoder(os.Stdout).Encode(struct {
			Block   uint64              `json:"block"`
			Holders []transport.Contact `json:"holders"`
		}{*c.Block, holders})
	}
	fmt.Printf("Holders of block %d: %d\n", *c.Block, len(holders))
	for _, h := range holders {
		fmt.Printf("  %v  %v\n", h.ID, h.Addr)
	}
	return nil
}
