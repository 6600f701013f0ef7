package light

import (
	"bytes"
	"context"
	"fmt"
	"path/filepath"

	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/proof/history"
)

// A network's folder is named after its attesters, which a root file may leave out. Two files are
// twins if they differ in that, and pin the same checkpoint. Each takes in the bans of the other.

// rootPrefix, and then the name of a pin's folder, is a copy of a root file that has bans. It lies where its twins will look.
const rootPrefix = "root-"

// banDirs are where the bans of a root file are.
type banDirs struct {
	// pin is for all root files with its checkpoint and attesters, chain for all those of its network, and twins for all with its checkpoint.
	pin, chain, twins dir
}

func banDirsOf(stateDir string, root *history.Root) banDirs {
	return banDirs{
		pin:   subfolder(stateDir, append([]byte(root.Network()), root.Anchor().Marshal()...)),
		chain: subfolder(stateDir, []byte(root.Network())),
		twins: subfolder(stateDir, fmt.Appendf(nil, "chain %d, %d shard bits, pin %x", root.ChainID, root.ShardBits, root.Anchor().Hash())),
	}
}

func (f *folder) tellTwins(from *fetch.Fetcher) error {
	name := rootPrefix + filepath.Base(string(f.pin))
	if !from.HasBans(fetch.ThisChain) && !from.HasBans(fetch.ThisRoot) || bytes.Equal(f.twins.read(name), f.root.Marshal()) {
		return nil
	}
	return f.twins.publish(name, f.root.Marshal())
}

// twinRoots yields each twin's pin, and where its bans are.
func (f *folder) twinRoots(yield func(history.Anchor, banDirs) bool) {
	for _, name := range f.twins.list(rootPrefix) {
		root, err := history.ParseRoot(f.twins.read(name))
		if err != nil || root.Anchor().Advances() == f.pinned.Advances() {
			continue
		}
		if dirs := banDirsOf(filepath.Dir(string(f.twins)), root); dirs.twins == f.twins && !yield(root.Anchor(), dirs) {
			return
		}
	}
}

// loadTwinsBans takes in those that rest on nobody's signatures.
func (f *folder) loadTwinsBans(into *fetch.Fetcher) {
	for pin, dirs := range f.twinRoots {
		if loadBans(dirs.chain, fetch.ThisChain, into); !pin.Advances() {
			loadBans(dirs.pin, fetch.ThisRoot, into)
		}
	}
}

// adoptTwinsBans takes in the rest, once a peer has shown that the twin's attesters are the right ones.
func (f *folder) adoptTwinsBans(ctx context.Context, into *fetch.Fetcher) {
	for pin, dirs := range f.twinRoots {
		if pin.Advances() && len(dirs.pin.list(bansPrefix)) > 0 {
			if _, signed := bothExtended(ctx, into, pin, pin); signed {
				loadBans(dirs.pin, fetch.ThisRoot, into)
			}
		}
	}
}
