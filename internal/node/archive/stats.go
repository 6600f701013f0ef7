package archive

import (
	"context"
	"crypto/ed25519"
	"runtime"
	"slices"

	"github.com/larchain/tracewell/internal/base/pipeline"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/bundle"
	"github.com/larchain/tracewell/internal/larchain/ledger"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

// Stats describes a ledger's blocks from 1 on. Sizes are those of real bundles, uncompressed.
type Stats struct {
	Blocks       uint64 `json:"blocks"`
	EmptyBlocks  int    `json:"empty_blocks"`
	Transactions int    `json:"transactions"`
	// WitnessBytes counts proofs, values, and each distinct code once.
	WitnessBytes int `json:"witness_bytes"`
	// InlinedBytes counts code in every block that needs it, as LargestBytes does.
	InlinedBytes int `json:"witness_bytes_code_inlined"`
	LargestBytes int `json:"largest_witness_bytes"`
	// Codes and CodeBytes count the distinct code that witnesses need.
	Codes     int `json:"codes"`
	CodeBytes int `json:"code_bytes"`
	// BlockBytes counts the rest of the bundles: headers, transactions and their hashes.
	BlockBytes int `json:"block_bytes"`
	// HotShare is the share of blocks that call all five hot contracts.
	HotShare float64 `json:"hot_block_share"`
	// Root is the root of the history up to the last block, which a root file would pin.
	Root      larchain.Hash `json:"root"`
	StateRoot larchain.Hash `json:"state_root"`
}

// A sweep runs a ledger from block 0, and keeps only its history.
type sweep struct {
	ledger   *ledger.Ledger
	state    *ledger.State
	attested *history.Builder
	keys     []ed25519.PrivateKey
}

func newSweep(c ledger.Config, blocks uint64) (*sweep, error) {
	if err := checkBlocks(blocks); err != nil {
		return nil, err
	}
	l, err := ledger.New(c)
	if err != nil {
		return nil, err
	}
	keys := randomKeys()
	return &sweep{l, l.State(), history.NewBuilder(larchain.DefaultChainID, keys), keys}, nil
}

// run shows visit blocks 1 to n, some at a time, and tells progress how many it has been shown.
func (s *sweep) run(ctx context.Context, n uint64, progress func(uint64), visit func([]*ledger.Block) error) (ledger.Head, error) {
	genesis := ledger.Genesis(s.state)
	s.attested.Append(genesis.Header.Hash())
	return s.ledger.Run(ctx, genesis, s.state, n, func(blocks []*ledger.Block) error {
		for _, b := range blocks {
			s.attested.Append(b.Header.Hash())
		}
		defer progress(s.attested.Size() - 1)
		return visit(blocks)
	})
}

// Measure builds the bundles of a ledger's first blocks, and keeps none.
// It tells progress how many are done.
func Measure(ctx context.Context, c ledger.Config, blocks uint64, progress func(done uint64)) (Stats, error) {
	s, err := newSweep(c, blocks)
	if err != nil {
		return Stats{}, err
	}
	t := tally{Stats: Stats{Blocks: blocks}, hot: s.ledger.Hot(), seen: map[item.BlobHash]bool{}}
	codes := newVersions(s.state)
	type built struct {
		block  *ledger.Block
		bundle item.Item
		err    error
	}
	build := func(_ context.Context, b *ledger.Block) built {
		it, err := bundle.Build(larchain.DefaultChainID, b.Parent.Header, &b.Block, b.Parent.Tree, codes.Code)
		return built{b, it, err}
	}
	head, err := s.run(ctx, blocks, progress, func(blocks []*ledger.Block) error {
		for _, b := range blocks {
			codes.addCode(b.Deployed)
		}
		for b := range pipeline.Map(ctx, slices.Values(blocks), 2*runtime.GOMAXPROCS(0), build) {
			if b.err != nil {
				return b.err
			}
			t.add(b.block, b.bundle)
		}
		return ctx.Err()
	})
	if err != nil {
		return Stats{}, err
	}
	t.HotShare = float64(t.hotBlocks) / float64(max(blocks, 1))
	t.Root, t.StateRoot = s.attested.Root(1).Anchor().Hash(), head.Header.StateRoot
	return t.Stats, nil
}

type tally struct {
	Stats
	hot       []larchain.Address
	hotBlocks int
	seen      map[item.BlobHash]bool
}

func (t *tally) add(b *ledger.Block, it item.Item) {
	size := bundle.Measure(it)
	inlined := size.Tape
	for _, p := range it.Parts {
		for _, blob := range p.Blobs {
			n := len(blob.Bytes())
			if inlined += n; !t.seen[blob.Hash()] {
				t.seen[blob.Hash()] = true
				t.Codes, t.CodeBytes, t.WitnessBytes = t.Codes+1, t.CodeBytes+n, t.WitnessBytes+n
			}
		}
	}
	t.WitnessBytes += size.Tape
	t.InlinedBytes += inlined
	t.LargestBytes = max(t.LargestBytes, inlined)
	t.BlockBytes += size.Head + size.Transactions
	if t.Transactions += len(b.Transactions); len(b.Transactions) == 0 {
		t.EmptyBlocks++
	}
	uncalled := slices.Clone(t.hot)
	for _, tx := range b.Transactions {
		uncalled = slices.DeleteFunc(uncalled, func(a larchain.Address) bool { return tx.To != nil && *tx.To == a })
	}
	if len(uncalled) == 0 {
		t.hotBlocks++
	}
}
