package archive

import (
	"context"
	"errors"

	"github.com/larchain/tracewell/internal/larchain/ledger"
	"github.com/larchain/tracewell/internal/node/indexer"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/storage/disk"
)

// tablesStretch is how many blocks are in memory while tables are built: about 300 MB.
const tablesStretch = 32 * history.EpochSize

// BuildTables builds and signs the chain's tables in a folder. Only an index straight from [BuildIndex] has the keys for that.
func (x *Index) BuildTables(ctx context.Context, fsys disk.FS, progress func(done uint64)) error {
	if x.keys == nil {
		return errors.New("the keys that signed this chain were not kept")
	}
	l, err := ledger.New(x.config)
	if err != nil {
		return err
	}
	signed, err := indexer.OpenSigned(fsys, x.root.ChainID, x.root.Attesters())
	for from := uint64(0); err == nil && from <= x.Blocks(); from += tablesStretch {
		var r *Range
		if r, err = x.open(ctx, l, from, min(from+tablesStretch-1, x.Blocks())); err == nil {
			err = r.indexThrough(ctx, signed.Builder, r.Tip()+1, func() error {
				progress(signed.Size() - 1)
				return signed.SignWith(x.keys)
			})
		}
	}
	return err
}

// OpenTables reads a folder from [Index.BuildTables]. Any number of processes may do so at once.
func (x *Index) OpenTables(fsys disk.FS) (*Tables, error) {
	signed, err := indexer.Inspect(fsys, x.root.ChainID, x.root.Attesters())
	if err != nil {
		return nil, err
	}
	if signed.SignedSize() <= x.Blocks() {
		return nil, errors.New("the tables are unfinished, or another chain's")
	}
	l, err := ledger.New(x.config)
	if err != nil {
		return nil, err
	}
	state := l.State()
	return &Tables{signed, ledger.Genesis(state), state}, nil
}
