//go:build open

package bridge_test

import (
	"context"
	"errors"
	"net/netip"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/bridge"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

// An absent source answers no call at all.
type absent struct{ unreachable }

func (a absent) EpochRoots(ctx context.Context, _ uint64, _ int) ([][32]byte, error) {
	_, err := a.Checkpoint(ctx)
	return nil, err
}

func (a absent) HeaderHashes(ctx context.Context, first uint64, count int) ([][32]byte, error) {
	return a.EpochRoots(ctx, first, count)
}

func (a absent) Items(ctx context.Context, _ uint64) ([]item.Item, error) {
	_, err := a.Checkpoint(ctx)
	return nil, err
}

func TestAPartnerWithNoAttestersGivesUpOnASourceThatHasNeverAnswered(t *testing.T) {
	simulate(t, layout{peers: 8, blocks: 10, blockScale: 0.03}, func(t *testing.T, n *network) {
		n.root = n.root.PinOnly()
		for i := range n.peers {
			n.stopPeer(i)
			n.disks[i] = disktest.NewMem()
			n.startPeer(i)
		}
		time.Sleep(time.Minute)
		partners := []netip.AddrPort{bridgeAddr(1), bridgeAddr(2)}
		n.bridge(bridge.Config{To: 5, Partners: partners})
		r := n.bridge(bridge.Config{From: 6, To: 10, Partners: partners, Self: 1, Source: absent{unreachable{n.archive}}})
		if err := r.wait(time.Minute); err == nil || errors.Is(err, errRunning) {
			t.Errorf("with a source that has never answered: %v", err)
		}
	})
}
