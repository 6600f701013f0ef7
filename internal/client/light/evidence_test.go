package light_test

import (
	"context"
	"errors"
	"net/netip"
	"testing"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/client/light"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

func TestOneHonestPeerLinksEvidenceOfABlockThatIsLost(t *testing.T) {
	onWAN(t, func(t *testing.T, w world) {
		block := w.Archive.Final()
		r, err := query.FindWithin(t.Context(), timeout, w.client, query.ByBlock(block))
		must(t, err)
		file, err := r.Block.Evidence(r.Index)
		must(t, errors.Join(err, w.Archive.Mine(20), w.Publish()))
		w.Lose(item.BundleKey(block))
		newer := w.Archive.Root(w.Root.ShardBits, w.Root.Hosts, w.Root.Bootstrap)
		if _, err := light.Verify(newer, file, nil); !errors.Is(err, query.Unavailable) {
			t.Fatalf("offline: %v", err)
		}
		for _, p := range w.Peers[1:] {
			p.Lies.Store(true)
		}
		conn, err := w.sim.Listen(netip.MustParseAddrPort("127.9.0.2:1"), netsim.Client)
		must(t, err)
		reader := light.New(light.Config{Root: newer, Conn: conn})
		defer reader.Close()
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		got, err := light.Verify(newer, file, func(short *history.Unlinked) (history.Proven, error) { return reader.Link(ctx, short) })
		if must(t, err); got.Block.Header != r.Block.Header {
			t.Errorf("it gives %v", got)
		}
	})
}
