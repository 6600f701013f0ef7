package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/larchain/tracewell/internal/base/progress"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/peer/retirement"
)

func init() {
	register("retire", "Have a running peer hand its data over to others, and stop.", &retireCmd{})
}

type retireCmd struct {
	Data    string `required:"" type:"path" placeholder:"DIR" help:"The peer's folder."`
	Abandon bool   `help:"Give up the data that is missing from the folder or cannot be read, even if it is the last copy, and list it. All the rest is still handed over."`
}

func (c *retireCmd) Run(ctx context.Context) error {
	if _, err := os.Stat(filepath.Join(c.Data, "identity")); err != nil {
		return fmt.Errorf("%s is not the folder of a peer that you may retire: %w", c.Data, err)
	}
	fmt.Fprintln(os.Stderr, "Asking the peer to hand its data over. It goes on even if you press Ctrl-C.")
	var (
		bar      *progress.Bar
		total    int
		obstacle string
	)
	abandoned, err := retirement.Request(ctx, c.Data, c.Abandon, func(p retirement.Progress) {
		if bar == nil && p.Left > 0 {
			bar, total = progress.Start(os.Stderr, "Shards handed over", int64(p.Left)), p.Left
		}
		if bar == nil {
			return
		}
		bar.Set(int64(max(total-p.Left, 0)))
		if p.Obstacle != obstacle && p.Obstacle != "" {
			bar.Println("Waiting: " + p.Obstacle + ". Keep the folder.")
		}
		obstacle = p.Obstacle
	})
	if bar != nil {
		bar.Stop()
	}
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS) {
		return fmt.Errorf("the peer was not asked, since you cannot write in %s: %w", c.Data, err)
	} else if err != nil {
		return err
	}
	if len(abandoned) == 0 {
		fmt.Printf("The peer has retired. Others hold its data, and you may delete %s.\n", c.Data)
		return nil
	}
	fmt.Printf("The peer has retired, and gave up:\n  %s\n", strings.Join(abandoned, "\n  "))
	fmt.Printf("Others hold the rest, and you may delete %s. tracewell status lists the blocks that no peer has, and a bridge can publish them again.\n", c.Data)
	return nil
}

// A retiree is a running peer, as [retirement.Await] needs it.
type retiree struct {
	*peer.Peer
	logger *slog.Logger
}

func (r retiree) Progress() retirement.Progress {
	return retirement.Progress{Left: r.ShardsLeft(), Obstacle: r.Stats().Repair.Obstacle.String()}
}

func (r retiree) Retire(ctx context.Context) error {
	if err := r.Peer.Retire(ctx); err != nil {
		return err
	}
	if abandoned := r.Abandoned(); len(abandoned) > 0 {
		r.logger.Warn("retired, and gave up data that was missing or unreadable", "data", strings.Join(abandoned, "; "))
	} else {
		r.logger.Info("retired: other peers hold all that this one did")
	}
	return nil
}
