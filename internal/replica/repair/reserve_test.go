package repair_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/placement"
)

func TestANewcomerBeyondTheCoreCopiesOnlyWhatLosesAHolder(t *testing.T) {
	const peers = 64
	simulate(t, peertest.Options{Seed: 19, Peers: peers, ShardBits: 7, Blocks: 128}, func(t *testing.T, n *peertest.Network) {
		time.Sleep(2 * time.Minute) // repair fills the cores after the first load
		// The newcomer lies beside the seventh holder of the item whose holders are most spread out.
		seventh := func(key item.Key) uint64 { return uint64(n.Nearest(key)[item.Copies-2].Contact.ID) }
		point := func(key item.Key) uint64 { return n.Sharding.Point(n.Sharding.Of(key)) }
		sparse := slices.MaxFunc(n.Keys(), func(a, b item.Key) int { return cmp.Compare(point(a)^seventh(a), point(b)^seventh(b)) })
		newcomer := n.JoinNear(seventh(sparse), 10)
		time.Sleep(3 * time.Minute)
		holders, core := n.Sweep(), placement.Core(routing.Radius(len(n.Live()), item.Copies))
		for _, key := range n.Keys() {
			within := point(key)^uint64(newcomer.Contact.ID) <= core
			if holds := slices.Contains(holders[key], newcomer); holds != within {
				t.Fatalf("%v: within the core %v, held %v", key, within, holds)
			}
		}
		if slices.Contains(holders[sparse], newcomer) || !slices.Contains(n.Nearest(sparse)[:item.Copies], newcomer) {
			t.Fatal("the newcomer is not in reserve")
		}
		checkFindable(t, n)
		n.Kill(holders[sparse][0])
		n.AwaitCopies(item.Copies, time.Minute)
		if !slices.Contains(n.Sweep()[sparse], newcomer) {
			t.Error("the lost copy went past the newcomer")
		}
	})
}
