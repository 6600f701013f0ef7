package light

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/overlay/logsync"
	"github.com/larchain/tracewell/internal/proof/history"
)

// A history proof that fails shows a lie only if the root file is right. So those bans are kept
// with their pin, until a client with another pin finds that both pins lead to one checkpoint.

// pinPrefix, and then the name of a pin's folder, is a file in the network's folder. It
// says that the pin has such bans, and holds the checkpoint by which they were judged.
const pinPrefix = "pin-"

func (f *folder) savePinnedBans(from *fetch.Fetcher) error {
	if !from.HasBans(fetch.ThisRoot) {
		return nil
	}
	if err := mergeBans(f.pin, fetch.ThisRoot, from); err != nil {
		return err
	}
	return f.chain.write(pinPrefix+filepath.Base(string(f.pin)), from.Anchor().Marshal())
}

// adoptBans makes the bans of other pins of this history hold for the whole network. It calls
// peers only if there are such bans. What it cannot settle now is left for the next client.
func (f *folder) adoptBans(into *fetch.Fetcher) {
	ctx, cancel := context.WithTimeout(context.Background(), 2*roundTime) // two questions, one after the other
	defer cancel()
	for _, name := range f.chain.list(pinPrefix) {
		pin := dir(filepath.Join(filepath.Dir(string(f.chain)), strings.TrimPrefix(name, pinPrefix)))
		judge, err := into.Anchor().Other(f.chain.read(name))
		if pin == f.pin || err != nil || !oneHistory(ctx, into, judge) {
			continue
		}
		adopted := loadBans(pin, fetch.ThisChain, into)
		if mergeBans(f.chain, fetch.ThisChain, into) != nil {
			return
		}
		for _, file := range adopted {
			_ = os.Remove(pin.path(file)) // Another process may have been first.
		}
		_ = os.Remove(f.chain.path(name))
	}
}

// oneHistory reports whether some peer proves that a signed checkpoint extends both another anchor and the client's.
func oneHistory(ctx context.Context, f *fetch.Fetcher, other history.Anchor) bool {
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	peers := f.Peers(ctx, witnesses, true)
	proved := make(chan bool, len(peers))
	for _, peer := range peers {
		calls.Go(func() {
			ours, err := logsync.Newest(ctx, f, peer, f.Anchor())
			if err != nil {
				proved <- false
				return
			}
			theirs, err := logsync.Newest(ctx, f, peer, other)
			proved <- err == nil && theirs.Hash() == ours.Hash()
		})
	}
	for range peers {
		if <-proved {
			return true
		}
	}
	return false
}
