package execution_test

import (
	"bytes"
	"context"
	"errors"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/larchain/tracewell/internal/bridge"
	"github.com/larchain/tracewell/internal/chain"
	"github.com/larchain/tracewell/internal/ethereum/bundle"
	. "github.com/larchain/tracewell/internal/ethereum/ethereumtest" //nolint:revive // its words are these tests'
	"github.com/larchain/tracewell/internal/ethereum/execution"
	"github.com/larchain/tracewell/internal/lab/longtest"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/history/historytest"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

// feed is a bridge's source.
type feed struct {
	*history.Builder
	blocks []bundle.Sealed
}

func (f feed) Items(_ context.Context, block uint64) ([]item.Item, error) {
	return []item.Item{f.blocks[block].Bundle}, nil
}

func TestPeersStoreAndServeBlocksPastTheLimits(t *testing.T) {
	longtest.Skip(t)
	const options = `{"tracer":"callTracer","tracerConfig":{"withLog":true}}`
	n, large := NewOversized()
	defer n.Close()
	c, source := execution.New(n.Rules), feed{history.NewBuilder(n.Rules.ChainID(), historytest.Attesters(4)), n.Blocks}
	traces := map[uint64][]byte{}
	for number, b := range n.Blocks {
		source.Append(b.Leaf)
		if number > 0 && large[number-1].Stored > 0 {
			traces[uint64(number)] = n.Traces(n.Chain.GetCanonicalHash(uint64(number)), options)[large[number-1].Stored-1]
		}
	}
	synctest.Test(t, func(t *testing.T) {
		sim, root := netsim.New(netsim.WAN{Seed: 1}, 1), source.Root(2)
		address := func(host byte) netip.AddrPort {
			return netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 1, 0, host}), 1000)
		}
		root.Hosts, root.Bootstrap = history.ByAddress, []string{address(1).String()}
		for host := range byte(5) {
			conn := Must(sim.Listen(address(1+host), netsim.Peer))
			defer Must(peer.Start(peer.Config{Root: root, Conn: conn, FS: disktest.NewMem(), Capacity: 1 << 30, Verifier: c.Holder()})).Close()
		}
		time.Sleep(10 * time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Minute)
		defer cancel()
		Must(0, Must(bridge.Open(bridge.Config{
			Root: root, Conn: Must(sim.Listen(address(100), netsim.Peer)), FS: disktest.NewMem(), Sources: []bridge.Node{{Source: source}}, Verifier: c.Holder(), To: uint64(len(large)),
		})).Run(ctx))

		endpoint := transport.New(Must(sim.Listen(address(101), netsim.Client)), transport.Config{})
		defer endpoint.Close()
		fetcher := fetch.New(fetch.Config{Root: root, Endpoint: endpoint, Verifier: c.Reader(chain.Options{})})
		defer fetcher.Close()
		locate := func(hash common.Hash) (chain.Position, error) {
			return c.Located(Must(fetcher.Get(ctx, fetch.Want{Key: item.LocatorKey(hash)})).Check)
		}
		for i, want := range large {
			block := n.Chain.GetBlockByNumber(uint64(i + 1))
			if at := Must(locate(block.Hash())); at != (chain.Position{Block: block.NumberU64(), Index: chain.WholeBlock}) {
				t.Errorf("%s: the block is at %v", want.Name, at)
			}
			if want.Located > want.Stored {
				if _, err := locate(block.Transactions()[want.Stored].Hash()); !errors.Is(err, chain.ErrNotStored) {
					t.Errorf("%s: the first transaction that does not fit gives %v", want.Name, err)
				}
			}
			reader := c.Reader(chain.Options{TraceFrom: want.Stored - 1})
			b, _ := c.Replayed(Must(fetcher.Get(ctx, fetch.Want{Key: item.BundleKey(block.NumberU64()), Parts: 1 + want.Stored, Verifier: reader})).Check)
			if _, err := b.Shapes.Block(false); b.Stored != want.Stored || b.Unlisted != (want.Located == 0) || errors.Is(err, chain.ErrNotStored) != b.Unlisted {
				t.Fatalf("%s: %d are stored, and its JSON gives %v", want.Name, b.Stored, err)
			}
			if want.Stored > 0 {
				at := Must(locate(block.Transactions()[want.Stored-1].Hash()))
				if got := Must(trace(ctx, c, options, b.Executions[at.Index])); !bytes.Equal(got, traces[at.Block]) {
					t.Errorf("%s: the last that fits gives %s, want %s", want.Name, got, traces[at.Block])
				}
			}
		}
	})
}
