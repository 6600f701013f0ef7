package light

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/base/panics"
	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/overlay/logsync"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

// A history proof that fails shows a lie only if the root file is right. So those bans are kept
// with their pin, until a client with another pin finds that both are of one history.

// pinPrefix, and then the name of a pin's folder, is a file in the network's folder. It
// says that the pin has such bans, and holds the checkpoint by which they were judged.
const pinPrefix = "pin-"

// pinFile, in the folder of a pin that has such bans, holds the pin. That judged them too, and the checkpoint need not extend it.
const pinFile = "pin"

func (f *folder) savePinnedBans(from *fetch.Fetcher) error {
	if !from.HasBans(fetch.ThisRoot) {
		return nil
	}
	if err := cmp.Or(f.pin.publish(pinFile, f.pinned.Marshal()), mergeBans(f.pin, fetch.ThisRoot, from)); err != nil {
		return err
	}
	return f.chain.publish(pinPrefix+filepath.Base(string(f.pin)), from.Anchor().Marshal())
}

// adoptTime is for two questions, one after the other.
const adoptTime = 2 * transport.RetryTime

// adoptBans makes the bans of other pins of this history hold for the whole network. It calls
// peers only if there are such bans. What it cannot settle now is left for the next client.
func (f *folder) adoptBans(ctx context.Context, into *fetch.Fetcher) {
	ctx, cancel := context.WithTimeout(ctx, adoptTime)
	defer cancel()
	defer loadBans(f.chain, fetch.ThisChain, into) // Another process may have adopted them first.
	f.adoptTwinsBans(ctx, into)
	for _, name := range f.chain.list(pinPrefix) {
		pin := dir(filepath.Join(filepath.Dir(string(f.chain)), strings.TrimPrefix(name, pinPrefix)))
		newest, pinned := f.chain.read(name), pin.read(pinFile)
		if pin == f.pin || !oneHistory(ctx, into, newest) || len(pinned) > 0 && !bytes.Equal(pinned, newest) && !oneHistory(ctx, into, pinned) {
			continue
		}
		adopted := loadBans(pin, fetch.ThisChain, into)
		if mergeBans(f.chain, fetch.ThisChain, into) != nil {
			return
		}
		for _, file := range adopted {
			_ = os.Remove(pin.path(file)) // Another process may have been first.
		}
		if _ = os.Remove(f.chain.path(name)); len(pin.list(bansPrefix)) > 0 { // that could not be read, or are new
			_ = f.chain.publish(name, newest)
		}
	}
}

// oneHistory reports whether peers prove that a saved checkpoint is of the client's history.
func oneHistory(ctx context.Context, f *fetch.Fetcher, saved []byte) bool {
	other, err := f.Anchor().Other(saved)
	if !errors.Is(err, history.ErrBeyondPin) {
		if err != nil {
			return false
		}
		newest, ok := bothExtended(ctx, f, f.Anchor(), other)
		return ok && (newest.Spans(other) && newest.Spans(f.Anchor()) || oneStartsTheOther(ctx, f, other))
	}
	other, err = f.Anchor().Unsigned(saved) // there are no attesters
	return err == nil && oneStartsTheOther(ctx, f, other)
}

// oneStartsTheOther has a holder of the shorter history's last block prove it against the longer.
func oneStartsTheOther(ctx context.Context, f *fetch.Fetcher, other history.Anchor) bool {
	short, long := other, f.Anchor()
	if short.Size() > long.Size() {
		short, long = long, short
	}
	read := wire.Read{Key: item.BundleKey(short.Size() - 1), Known: long.Size(), To: 1}
	found, err := f.Get(ctx, fetch.Want{Key: read.Key, Parts: read.To})
	if err != nil {
		return false
	}
	// The other pin may be a fork's, so a proof that misses it is no lie.
	reply, err := f.Do(ctx, found.From, transport.Ask{Body: read.Encode(), Class: transport.Client})
	_, parts, malformed := wire.CutAnswer(reply.Body)
	last, _, unproved := long.Verify(codec.NewReader(parts).Bytes())
	return errors.Join(err, malformed, unproved) == nil && short.EndsIn(last)
}

// bothExtended returns a signed checkpoint to which some peer advances both of two anchors.
func bothExtended(ctx context.Context, f *fetch.Fetcher, one, other history.Anchor) (history.Anchor, bool) {
	var calls panics.Group
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	peers := f.Peers(ctx, checkpointPeers, true)
	proved := make(chan *history.Anchor, len(peers))
	for _, peer := range peers {
		calls.Go(func() {
			ours, err := logsync.Newest(ctx, f, peer, one)
			if err != nil {
				proved <- nil
			} else if theirs, err := logsync.Newest(ctx, f, peer, other); err != nil || theirs.Hash() != ours.Hash() {
				proved <- nil
			} else {
				proved <- &ours
			}
		})
	}
	for range peers {
		if newest := <-proved; newest != nil {
			return *newest, true
		}
	}
	return history.Anchor{}, false
}
