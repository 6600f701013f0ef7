//go:build unix

package main

import (
	"context"
	"log/slog"
	"os"

	"github.com/larchain/tracewell/internal/lab/dishonest"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/lab/world"
	"github.com/larchain/tracewell/internal/overlay/host"
	"github.com/larchain/tracewell/internal/peer"
)

// labChildCmd is a peer's process in a lab run.
type labChildCmd struct{}

func (labChildCmd) Run() error {
	host.TuneRuntime()
	return world.ServeChild(os.Stdin, os.Stdout, slog.New(slog.NewTextHandler(os.Stderr, nil)))
}

// labDishonestCmd is a dishonest peer of a devnet.
type labDishonestCmd struct {
	Peer          peerCmd            `embed:""`
	As            workload.Behaviour `required:"" help:"How the peer misbehaves."`
	Accomplices   string             `type:"path" placeholder:"FILE" help:"The devnet.json that lists the other dishonest peers, once it exists."`
	HonestAtFirst bool               `help:"Behave well until that file exists."`
}

func (c *labDishonestCmd) Run(ctx context.Context) error {
	return c.Peer.serve(ctx, func(config *peer.Config) error {
		return dishonest.InfectLocal(config, c.As, c.Accomplices, c.HonestAtFirst)
	})
}
