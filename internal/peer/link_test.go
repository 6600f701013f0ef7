package peer_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/client/light"
	"github.com/larchain/tracewell/internal/lab/longtest"
	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/history/historytest"
	"github.com/larchain/tracewell/internal/proof/item"
)

// holdersAway returns a network whose first blocks are only on peers that have left, amid their epoch. Others run in their place.
// It also returns a proof of block 1 from that time.
func holdersAway(t *testing.T) (n *peertest.Network, away []*peertest.Node, evidence []byte) {
	n = peertest.New(t, peertest.Options{Seed: 2, Peers: item.Quorum, ShardBits: 2, Blocks: firstBlocks, Locators: 1})
	away, evidence = slices.Clone(n.Nodes), historytest.Header(n.Chain.Builder, 1).Portable()
	n.Kill(away...)
	n.Root.Bootstrap = []string{n.Join().Contact.Addr.String()}
	for range item.Quorum - 1 {
		n.Join()
	}
	time.Sleep(time.Minute)
	n.Chain.Grow(3 * history.EpochSize)
	return n, away, evidence
}

// wantEvidenceLinked expects a new client to link a proof from before its pin.
func wantEvidenceLinked(t *testing.T, n *peertest.Network, evidence []byte) {
	t.Helper()
	_, err := n.Root.Anchor().VerifyPortable(evidence)
	short, ok := errors.AsType[*history.Unlinked](err)
	if !ok {
		t.Fatalf("offline: %v", err)
	}
	client := light.New(light.Config{Root: n.Root, Conn: n.Socket()})
	defer client.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
	defer cancel()
	if _, err := client.Link(ctx, short); err != nil {
		t.Error(err)
	}
}

// Whoever placed the first epoch's item, repair alone then moves it to newcomers, and all but one of them die. Nobody else has its hashes.
func TestAHolderServesUnderANewerPinWhileOnePeerHasItsEpoch(t *testing.T) {
	longtest.Skip(t)
	for name, place := range map[string]func(*testing.T, *peertest.Network) error{
		"a new pin": func(t *testing.T, n *peertest.Network) error { return publishPin(t, n, n.Chain) },
		"the epoch's end": func(t *testing.T, n *peertest.Network) error {
			return n.Publish(t.Context(), item.EpochEnd(0), item.EpochEnd(0))
		},
		"a bridge that follows, and finds a block of the epoch": func(t *testing.T, n *peertest.Network) error {
			if err := n.Publish(t.Context(), 100, 100); err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
			defer cancel()
			if err := n.Bridge(n.Chain.Size()-1, 0).Run(ctx); ctx.Err() == nil {
				return err
			}
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n, away, evidence := holdersAway(t)
				if err := place(t, n); err != nil {
					t.Fatal(err)
				}
				replaceAll(t, n)
				holders := n.Sweep()[item.EpochKey(0)]
				if len(holders) < item.Quorum {
					t.Fatalf("the epoch is on %d peers", len(holders))
				}
				last := holders[0]
				n.Kill(n.Live()...)
				_ = last.Disk.Remove("history.0") // it has that only if it was given a short stub
				renewRoot(n, last)
				n.Start(last)
				time.Sleep(time.Minute)
				wantEvidenceLinked(t, n, evidence)
				n.Start(away...)
				time.Sleep(time.Minute)
				wantFirstBlocks(t, n, n.Root)
			})
		})
	}
}
