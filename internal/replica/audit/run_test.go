package audit_test

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/lab/dishonest"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/audit"
	"github.com/larchain/tracewell/internal/replica/holdings"
	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/store"
)

// The chain has one block, and the peer lists its bundle at the largest size that there is.
func TestAListedSizeBuysNoTime(t *testing.T) {
	const block, limit = 1, 15 * time.Second
	for name, c := range map[string]struct {
		size      int
		behaviour workload.Behaviour
		uplink    int64
		// own says that the auditor has the bundle too.
		own, passes bool
	}{
		"a staller":                        {size: 100_000, behaviour: workload.Stall},
		"a dripper":                        {size: 100_000, behaviour: workload.Drip},
		"a large bundle on a 64 KB/s line": {size: 2 << 20, behaviour: workload.Honest, uplink: 64_000, own: true, passes: true},
		// Until its end, one long part cannot be told from junk.
		"megabytes that nothing vouches for": {size: 2 << 20, behaviour: workload.Honest, uplink: 64_000},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n := peertest.New(t, peertest.Options{Seed: 1, Peers: item.Copies, ShardBits: 1, Blocks: block, BundleSize: c.size, Configure: func(node *peertest.Node, cfg *peer.Config) {
					if !node.Dishonest {
						return
					}
					cfg.UploadLimit = c.uplink
					dishonest.Infect(cfg, dishonest.Config{Behaviour: c.behaviour}).SetLying(true)
					wrap := cfg.Wrap
					cfg.Wrap = func(h transport.Handler) transport.Handler { return listingOne(wrap(h), block, item.MaxSize) }
				}})
				node := n.Nodes[0]
				n.Kill(n.Nodes...)      // or their audits would share its line
				time.Sleep(time.Second) // as would those whose asks are on their way
				node.Dishonest = true
				n.Start(node)

				e := transport.New(n.Socket(), transport.Config{})
				defer e.Close()
				f := fetch.New(fetch.Config{Root: n.Root, Endpoint: e, Verifier: n.Chain})
				defer f.Close()
				claim := holdings.Claim{Shard: n.Sharding.Of(item.BundleKey(block)), Contents: holdings.Contents{{Count: 1, Bytes: item.MaxSize}}}
				a := audit.Draw([]holdings.Claim{claim}, block+1)
				if c.own {
					a.Probes[0].Own = openStore(t, n, n.Nodes[1])
				}
				start := time.Now()
				err := a.Run(t.Context(), f, holdings.Remote{Endpoint: e, Sharding: n.Sharding, Peer: node.Contact})
				if took := time.Since(start); c.passes && (err != nil || took < limit) || !c.passes && (!audit.IsLate(err) || took > limit) {
					t.Errorf("the audit ended after %v with %v", took, err)
				}
			})
		})
	}
}

func TestAnAuditHasTimeForABundlesCode(t *testing.T) {
	const block = 2
	synctest.Test(t, func(t *testing.T) {
		var uplink int64
		n := peertest.New(t, peertest.Options{Seed: 3, Peers: item.Quorum, ShardBits: 1, Blocks: 1, Configure: func(_ *peertest.Node, cfg *peer.Config) { cfg.UploadLimit = uplink }})
		n.Chain.Code = map[uint64][]item.Blob{}
		for i := range byte(100) {
			code := make([]byte, 12_000)
			_, _ = rand.NewChaCha8([32]byte{i}).Read(code)
			n.Chain.Code[block] = append(n.Chain.Code[block], item.NewBlob(code))
		}
		n.Chain.Grow(1)
		if err := n.Publish(t.Context(), block, block); err != nil {
			t.Fatal(err)
		}
		n.Kill(n.Nodes...)
		uplink = 64_000
		n.Start(n.Nodes[0])

		e := transport.New(n.Socket(), transport.Config{})
		defer e.Close()
		f := fetch.New(fetch.Config{Root: n.Root, Endpoint: e, Verifier: n.Chain})
		defer f.Close()
		a := audit.Draw([]holdings.Claim{{Shard: n.Sharding.Of(item.BundleKey(block)), Contents: holdings.Contents{{Count: 1}}}}, block+1)
		a.Probes[0].Own = openStore(t, n, n.Nodes[1])
		if err := a.Run(t.Context(), f, holdings.Remote{Endpoint: e, Sharding: n.Sharding, Peer: n.Nodes[0].Contact}); err != nil {
			t.Error(err)
		}
	})
}

// listingOne answers every request for a listing with one bundle.
func listingOne(h transport.Handler, block, size uint64) transport.Handler {
	return transport.HandlerFunc(func(ctx context.Context, req transport.Request) transport.Response {
		if wire.Type(req.Body[0]) == holdings.TypeList {
			return transport.Response{Body: binary.AppendUvarint(binary.AppendUvarint([]byte{0, 1}, block), size)}
		}
		return h.Serve(ctx, req)
	})
}

func openStore(t *testing.T, n *peertest.Network, of *peertest.Node) *store.Store {
	t.Helper()
	quota, err := disk.NewQuota(of.Disk, 1<<30)
	if err != nil {
		t.Fatal(err)
	}
	s, err := store.Open(quota, store.Config{Sharding: n.Sharding, Network: n.Root.Network()})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = s.Close() })
	return s
}

// One bundle of four is nearly empty, and the claim says that all are.
func TestADripperDoesNotPassByUnderstatingItsClaim(t *testing.T) {
	const blocks, audits = 4, 20
	synctest.Test(t, func(t *testing.T) {
		n := peertest.New(t, peertest.Options{Seed: 2, Peers: item.Copies, ShardBits: 1, Blocks: 1, BundleSize: 400, Configure: func(node *peertest.Node, cfg *peer.Config) {
			dishonest.Infect(cfg, dishonest.Config{Behaviour: workload.Drip}).SetLying(node.Dishonest)
		}})
		n.Chain.BundleSize = func(block uint64) int { return map[bool]int{true: 400, false: 100_000}[block == 1] }
		n.Chain.Grow(2*blocks - 1)
		if err := n.Publish(t.Context(), 2, 2*blocks); err != nil {
			t.Fatal(err)
		}
		node := n.Nodes[0]
		n.Kill(n.Nodes...)
		node.Dishonest = true
		n.Start(node)

		e := transport.New(n.Socket(), transport.Config{})
		defer e.Close()
		f := fetch.New(fetch.Config{Root: n.Root, Endpoint: e, Verifier: n.Chain})
		defer f.Close()
		claim := holdings.Claim{Shard: n.Sharding.Of(item.BundleKey(1)), Contents: holdings.Contents{{Count: blocks, Bytes: blocks}}}
		// Or it has only begun on the shard that has the small one.
		begun := holdings.Claim{Shard: claim.Shard, Contents: holdings.Contents{{Count: 1, Bytes: 1}}}
		other := holdings.Claim{Shard: n.Sharding.Of(item.BundleKey(2)), Contents: begun.Contents}
		for _, claims := range [][]holdings.Claim{{claim}, {begun, other}} {
			for range audits {
				if err := audit.Draw(claims, 2*blocks+1).Run(t.Context(), f, holdings.Remote{Endpoint: e, Sharding: n.Sharding, Peer: node.Contact}); !audit.IsLate(err) {
					t.Fatalf("the audit of %v ended with %v", claims, err)
				}
			}
		}
	})
}
