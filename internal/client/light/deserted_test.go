package light_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/client/light/lighttest"
	"github.com/larchain/tracewell/internal/lab/longtest"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/chainindex"
	"github.com/larchain/tracewell/internal/proof/index"
)

// All holders of a page that a read asks for are first wiped, and then dead.
func TestStateThatSurvivorsCanProveIsReadThoughAPagesHoldersAreDead(t *testing.T) {
	longtest.Skip(t)
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { readPastTheDead(t, seed) })
		})
	}
}

func readPastTheDead(t *testing.T, seed uint64) {
	chain := lighttest.SmallChain
	chain.Blocks, chain.BlockScale = 150, 0.02
	sim, m := netsim.New(netsim.WAN{Seed: seed}, seed), new(moods)
	n, err := lighttest.Start(chain, lighttest.Simulated(sim, 60))
	must(t, err)
	defer n.Close()
	sim.Block(m.cuts)
	address, provable := larchain.Address{1, byte(seed)}, 0
	columns := index.Columns(index.Prefix(71), index.TermOf(larchain.AccountKey(address).Path()))
	page := chainindex.HintQuestion(columns[seed%2]).Key()
	holders := slices.DeleteFunc(slices.Clone(n.Peers), func(p *lighttest.Peer) bool { return !n.Holds(p, page) })
	set := func(to mood) {
		for _, p := range holders {
			m.set(p, to)
		}
	}
	for i := range larchain.Quantity(6) {
		q := query.Question{Block: 70 + 10*i, Address: address}
		read := func(holdersAre mood) error {
			client, conn := n.NewClient(sim)
			defer client.Close()
			set(wiped) // and never serving, which would leave blocks in their caches
			if lasting := i%2 == 0; lasting {
				_, _ = query.FindWithin(t.Context(), timeout, client, query.ByBlock(1)) // which brings it a table, even if that block is lost
				time.Sleep(timeout)
			}
			set(holdersAre)
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			answer, err := query.Prove(ctx, client, q)
			if err == nil {
				world{n, client, conn, sim}.wantArchives(t, answer)
			}
			return err
		}
		if read(wiped) == nil {
			provable++
			if err := read(dead); err != nil {
				t.Error(err)
			}
		}
	}
	if provable == 0 {
		t.Error("the survivors could prove nothing")
	}
}
