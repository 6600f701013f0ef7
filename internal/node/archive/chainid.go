package archive

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/proof/history"
)

// newChainID returns the ID for a chain that has none yet. It is drawn from the attesters' keys, which are
// random, so a node that has lost its folder draws it again. It has 48 bits: wallets take few more, and public chains have fewer.
func (c Config) newChainID() uint64 {
	if !c.OwnChainID {
		return larchain.DefaultChainID
	}
	sum := sha256.Sum256(slices.Concat(append(publicKeys(c.Keys), c.Attesters...)...))
	return 1<<47 | binary.BigEndian.Uint64(sum[:])>>17
}

// settleChainID returns the ID of the folder's chain, and notes it for the next rewrite. A pin's comes
// first, since the attesters have signed that, and the folder may have been made again since.
func (j *journal) settleChainID(ifNew uint64, pin *history.Anchor) uint64 {
	id := ifNew
	if pin != nil {
		id = pin.ChainID()
	} else if j.saved {
		id = cmp.Or(j.head.ChainID, larchain.DefaultChainID)
	}
	if j.head.Version, j.head.ChainID = versionChainID, id; id == larchain.DefaultChainID {
		j.head.Version, j.head.ChainID = versionNoKeys, 0
	}
	return id
}

// AskChainID implements [feed.Voting].
func (a *Archive) AskChainID(context.Context) (uint64, error) { return a.id, nil }
