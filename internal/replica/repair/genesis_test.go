package repair_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/admit"
	"github.com/larchain/tracewell/internal/replica/holdings"
	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/store"
)

func TestAnOfferOfBlockZeroSpoilsNoSummary(t *testing.T) {
	simulate(t, peertest.Options{Seed: 71, Peers: item.Copies, ShardBits: 1, Blocks: 4}, func(t *testing.T, n *peertest.Network) {
		log := history.NewLog(n.Root)
		header, bundle := blockZero(t, n, log)
		lot := admit.Lot{Records: []*item.Record{bundle.Pack(header.Stub(), item.Blob.Pack)}}
		sender, to := admit.NewSender(n.Root.ChainID, log), n.Nodes[0].Contact
		e := transport.New(n.Socket(), transport.Config{Handler: sender})
		defer e.Close()
		if _, err := sender.Offer(t.Context(), e, to, admit.Batch{Lots: []admit.Lot{lot}}); err == nil {
			t.Error("the peer has taken the bundle")
		}
		wantSummary(t, n, e, n.Nodes[0])
	})
}

func TestAFolderThatHoldsBlockZeroCountsAndRetires(t *testing.T) {
	simulate(t, peertest.Options{Seed: 71, Peers: item.Copies + 1, ShardBits: 1, Blocks: 4}, func(t *testing.T, n *peertest.Network) {
		node := n.Nodes[0]
		n.Kill(node)
		header, bundle := blockZero(t, n, history.NewLog(n.Root))
		verified, invalid := item.Verify(n.Chain, bundle.Key, header, bundle.Parts)
		quota, err := disk.NewQuota(node.Disk, 1<<30)
		if err = errors.Join(invalid, err); err != nil {
			t.Fatal(err)
		}
		s, err := store.Open(quota, store.Config{Sharding: n.Sharding, Network: n.Root.Network()})
		if err == nil {
			err = errors.Join(s.Put([]item.Verified{verified}), s.Close())
		}
		if err != nil {
			t.Fatal(err)
		}
		n.Start(node)
		e := transport.New(n.Socket(), transport.Config{})
		defer e.Close()
		wantSummary(t, n, e, node)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
		defer cancel()
		if err := node.Peer.Retire(ctx); err != nil {
			t.Errorf("%v: %v", err, node.Peer.Stats().Repair.Obstacle)
		}
	})
}

// blockZero brings a log up to date, and returns block 0's header and bundle.
func blockZero(t *testing.T, n *peertest.Network, log *history.Log) (history.Proven, item.Item) {
	unpulled := log.Pull(t.Context(), n.Chain)
	header, unproved := log.Header(0)
	items, err := n.Chain.Items(t.Context(), 0)
	if err = errors.Join(unpulled, unproved, err); err != nil {
		t.Fatal(err)
	}
	return header, items[0]
}

func wantSummary(t *testing.T, n *peertest.Network, e *transport.Endpoint, of *peertest.Node) {
	t.Helper()
	time.Sleep(time.Minute) // for a plan to take stock
	remote := holdings.Remote{Endpoint: e, Sharding: n.Sharding, Peer: of.Contact}
	if _, err := remote.Summary(t.Context(), holdings.SummaryRequest{Below: n.Chain.Size(), Limit: 2}); err != nil {
		t.Errorf("its summary: %v", err)
	}
}
