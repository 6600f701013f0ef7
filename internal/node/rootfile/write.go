package rootfile

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/storage/disk"
)

// A root file has several writers: the node, "tracewell pin" and "tracewell anchor". Each works
// for a long time after it has read the file, so each reads it again just before it writes.

// Publish saves a root file durably, after the copy in the node's folder, which may be "". A file that is there
// keeps all but its Ethereum rules, and its addresses if there is --bootstrap. If it has gone, old stands in for it, unless that is nil.
func (f Flags) Publish(folder string, root history.Root, old *history.Root) error {
	if old != nil {
		root = *old
	}
	there, found, err := f.Published()
	switch {
	case err != nil:
		return err
	case found && there.Network() != root.Network():
		return f.OtherNetwork("it was put there while this program started")
	case found:
		there.Ethereum = root.Ethereum
		root = *there
	}
	if len(f.Bootstrap) > 0 {
		root.Bootstrap = f.Bootstrap
	}
	if err := f.copyIn(folder).save(&root); err != nil {
		return err
	}
	return f.save(&root)
}

// save writes a root file, unless the same is there.
func (f Flags) save(root *history.Root) error {
	if there, found, _ := f.Published(); f.RootOut == "" || found && bytes.Equal(there.Marshal(), root.Marshal()) {
		return nil
	}
	return disk.Publish(f.RootOut, root.Marshal())
}

// keepEvery is how often [Flags.Keep] looks. The file's other writers cannot tell the node, since its feed takes no change.
const keepEvery = time.Second

// Keep has the folder's copy follow the published file until ctx ends, and once more then.
func (f Flags) Keep(ctx context.Context, folder string, log *slog.Logger) {
	for failing, running := false, true; running; {
		running = beat.Sleep(ctx, keepEvery) == nil
		err := f.refreshCopy(folder)
		if err != nil && !failing {
			log.Warn("the folder's copy of the root file is out of date", "err", err)
		}
		failing = err != nil
	}
}

// refreshCopy leaves the copy alone while the published file is missing, damaged or another network's.
func (f Flags) refreshCopy(folder string) error {
	kept := f.copyIn(folder)
	last, found, err := kept.Published()
	if !found {
		return err
	}
	if root, found, _ := f.Published(); found && root.Network() == last.Network() {
		return kept.save(root)
	}
	return nil
}

// ErrChanged means that a root file is no longer the one that a command has read.
var ErrChanged = errors.New("another program has changed it meanwhile: run this command again")

// Replace puts next in the place of the root file at a path, if that is still old.
func Replace(path string, old, next *history.Root) error {
	there, err := history.LoadRoot(path)
	if err != nil {
		return err
	}
	if !bytes.Equal(there.Marshal(), old.Marshal()) {
		return fmt.Errorf("%s was not written: %w", path, ErrChanged)
	}
	return disk.Publish(path, next.Marshal())
}
