package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/larchain/tracewell/internal/base/progress"
	"github.com/larchain/tracewell/internal/peer/retirement"
)

func init() {
	register("retire", "Have a running peer hand its data over to others, and stop.", &retireCmd{})
}

type retireCmd struct {
	Data string `required:"" type:"path" placeholder:"DIR" help:"The peer's folder."`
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
	err := retirement.Request(ctx, c.Data, func(p retirement.Progress) {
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
	fmt.Printf("The peer has retired. Others hold its data, and you may delete %s.\n", c.Data)
	return nil
}
