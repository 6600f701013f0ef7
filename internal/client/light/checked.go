package light

import (
	"context"
	"errors"
	"os"
	"path/filepath"

	"github.com/larchain/tracewell/internal/base/occupant"
	"github.com/larchain/tracewell/internal/proof/history"
)

const checkedFile = "checked"

// orCache returns a state folder, or else the user's default one, or "" if there is none.
func orCache(stateDir string) string {
	if cache, err := os.UserCacheDir(); stateDir == "" && err == nil {
		return filepath.Join(cache, "tracewell")
	}
	return stateDir
}

// Checked keeps, in a state folder, the newest checkpoint that checks of a network have seen.
// Peers that have all gone back to snapshots know nothing of it. Like a client, it outwaits no stalled disk.
type Checked struct {
	state string
	own   dir
	root  *history.Root
}

// CheckedIn returns a root file's record, below a folder or else the user's cache folder. Two networks may differ only in their bootstrap peers.
func CheckedIn(stateDir string, root *history.Root) Checked {
	stateDir = orCache(stateDir)
	return Checked{stateDir, subfolder(stateDir, root.Identity()), root}
}

// Size returns the number of blocks under the saved checkpoint, or under the root file's pin if no sound one is saved.
func (c Checked) Size(ctx context.Context) (uint64, error) {
	var saved history.Anchor
	if err := c.use(ctx, func() error {
		saved, _ = c.root.Anchor().Restore(c.own.read(checkedFile)) // a damaged file is as good as none
		return nil
	}); err != nil {
		return 0, err
	}
	return saved.Size(), nil
}

// Save keeps a checkpoint, unless the saved one is newer.
func (c Checked) Save(ctx context.Context, seen history.Anchor) error {
	return c.use(ctx, func() error {
		if saved, _ := c.root.Anchor().Restore(c.own.read(checkedFile)); saved.Size() >= seen.Size() {
			return nil
		}
		return c.own.publish(checkedFile, seen.Marshal())
	})
}

func (c Checked) use(ctx context.Context, do func() error) error {
	if c.state == "" {
		return errors.New("this user has no cache folder")
	}
	ctx, cancel := context.WithTimeout(ctx, openTimeout)
	defer cancel()
	return inBackground(func() error {
		if err := occupant.Check(c.state, occupant.Client); err != nil {
			return err
		}
		return do()
	}).await(ctx)
}
