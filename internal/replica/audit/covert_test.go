package audit_test

import (
	"crypto/rand"
	"testing"
	"testing/synctest"

	"github.com/larchain/tracewell/internal/lab/dishonest"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/audit"
	"github.com/larchain/tracewell/internal/replica/holdings"
)

// auditLoneHolder audits a peer for the chain's one bundle, which the auditor lacks.
func auditLoneHolder(t *testing.T, size int, configure func(*peer.Config)) error {
	const block = 1
	n := peertest.New(t, peertest.Options{Seed: 1, Peers: item.Copies, ShardBits: 1, Blocks: block, BundleSize: size, Configure: func(node *peertest.Node, cfg *peer.Config) {
		if node.Dishonest {
			configure(cfg)
		}
	}})
	node := n.Nodes[0]
	n.Kill(n.Nodes...)
	node.Dishonest = true
	n.Start(node)

	e := transport.New(n.Socket(), transport.Config{})
	defer e.Close()
	f := fetch.New(fetch.Config{Root: n.Root, Endpoint: e, Verifier: n.Chain})
	defer f.Close()
	claim := holdings.Claim{Shard: n.Sharding.Of(item.BundleKey(block)), Contents: holdings.Contents{{Count: 1, Bytes: item.MaxSize}}}
	return audit.Draw([]holdings.Claim{claim}, block+1).Run(t.Context(), f, holdings.Remote{Endpoint: e, Sharding: n.Sharding, Peer: node.Contact})
}

func TestAPeerThatServesOnlyAuditorsFailsItsAudit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if err := auditLoneHolder(t, 100_000, func(*peer.Config) {}); err != nil {
			t.Errorf("an honest peer failed its audit: %v", err)
		}
	})
	synctest.Test(t, func(t *testing.T) {
		sly := func(cfg *peer.Config) {
			dishonest.Infect(cfg, dishonest.Config{Behaviour: workload.Sly, Accomplices: func() []transport.Contact { return nil }}).SetLying(true)
		}
		if auditLoneHolder(t, 100_000, sly) == nil {
			t.Error("a peer that stalls or drips every client's read passed its audit")
		}
	})
}

// A listed size leaves out code, and a part is checked only once all of its code has come.
func TestASlowHolderOfMuchCodePassesAnAuditThatAllowsForThat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const block = 2
		n := peertest.New(t, peertest.Options{Seed: 1, Peers: item.Copies, ShardBits: 1, Blocks: block - 1, BundleSize: 400, Configure: func(node *peertest.Node, cfg *peer.Config) {
			if node.Dishonest {
				cfg.UploadLimit = 4 * audit.MinSpeed
			}
		}})
		code := make([]item.Blob, 100)
		for i := range code {
			noise := make([]byte, 24_000)
			_, _ = rand.Read(noise)
			code[i] = item.NewBlob(noise)
		}
		n.Chain.Code = map[uint64][]item.Blob{block: code}
		n.Chain.Grow(1)
		if err := n.Publish(t.Context(), block, block); err != nil {
			t.Fatal(err)
		}
		n.Kill(n.Nodes...)
		n.Nodes[0].Dishonest = true
		n.Start(n.Nodes[0])

		e := transport.New(n.Socket(), transport.Config{})
		defer e.Close()
		f := fetch.New(fetch.Config{Root: n.Root, Endpoint: e, Verifier: n.Chain})
		defer f.Close()
		a := audit.Draw([]holdings.Claim{{Shard: n.Sharding.Of(item.BundleKey(block)), Contents: holdings.Contents{{Count: 1}}}}, block+1)
		a.Parts, a.AllowSlow = audit.HeadAndOnePart, true
		if err := a.Run(t.Context(), f, holdings.Remote{Endpoint: e, Sharding: n.Sharding, Peer: n.Nodes[0].Contact}); err != nil {
			t.Errorf("a holder that sends four times the least speed failed: %v", err)
		}
	})
}
