package runner

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/lab/plan"
	"github.com/larchain/tracewell/internal/lab/record"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/overlay/logsync"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/admit"
)

const (
	forgersAtOnce = 8
	forgeTimeout  = 20 * time.Second
	// forgeTargets is how many of the peers nearest a key may be sent its
	// forgery. The farther ones lack the true item, so only their checks stop it.
	forgeTargets = 2 * item.Copies
)

// A forgery changes a copy of a true item. Its last part may be changed in place.
type forgery struct {
	name  string
	spoil func(it *item.Item, random *rand.Rand)
}

func forgeries() []forgery {
	last := func(it *item.Item) *[]byte { return &it.Parts[len(it.Parts)-1].Data }
	return []forgery{
		{"changed", func(it *item.Item, random *rand.Rand) {
			data := *last(it)
			data[random.IntN(len(data))] ^= 1 << random.IntN(8)
		}},
		{"padded", func(it *item.Item, _ *rand.Rand) { *last(it) = append(*last(it), 0) }},
		{"incomplete", func(it *item.Item, _ *rand.Rand) {
			if n := len(it.Parts); n > 1 {
				it.Parts = it.Parts[:n-1]
			} else {
				*last(it) = (*last(it))[:len(*last(it))-1]
			}
		}},
		{"misnamed", func(it *item.Item, random *rand.Rand) {
			it.Key.Kind = item.Locator
			it.Key.Name[random.IntN(len(it.Key.Name))]++
		}},
	}
}

// forge sends forgeries in the background, each from a new address, so that
// no peer can refuse one for what came before. The sweep finds any that were kept.
func (r *run) forge(count int) {
	first, peers := r.forgeries, r.fleet.Contacts()
	if r.forgeries += count; len(peers) == 0 {
		return
	}
	r.watchers.Go(func() {
		var group errgroup.Group
		group.SetLimit(forgersAtOnce)
		for n := first; n < first+count && r.watching.Err() == nil; n++ {
			group.Go(func() error {
				ctx, cancel := context.WithTimeout(r.watching, forgeTimeout)
				defer cancel()
				var what string
				var err error
				if kinds := forgeries(); n%(len(kinds)+1) == len(kinds) {
					what, err = r.forgeCheckpoint(ctx, n, peers)
				} else {
					what, err = r.forgeItem(ctx, n, kinds[n%(len(kinds)+1)], slices.Clone(peers))
				}
				if err != nil {
					what += ": " + err.Error()
				}
				r.history.Add(record.Entry{Fault: &record.Fault{Do: workload.Forge, Detail: what}})
				return nil
			})
		}
		_ = group.Wait() // each outcome is on record
	})
}

// stranger opens an endpoint that serves a log, and the batches of a sender.
func (r *run) stranger(n int, log *history.Log) (*transport.Endpoint, *admit.Sender, error) {
	conn, err := r.world.Listen(plan.StrangerAddr(n), netsim.Peer)
	if err != nil {
		return nil, nil, err
	}
	sender, mux := admit.NewSender(r.roots[0].ChainID, log), &wire.Mux{}
	mux.Handle(sender, admit.SenderTypes...)
	mux.Handle(logsync.New(logsync.Config{Log: log, Table: routing.NewTable(0, history.ByAddress)}), logsync.Types...)
	return transport.New(conn, transport.Config{Handler: mux}), sender, nil
}

func (r *run) forgeItem(ctx context.Context, n int, f forgery, peers []transport.Contact) (string, error) {
	random := r.plan.Random("forge", n)
	block := 1 + random.Uint64N(r.plan.Blocks)
	items, itemsErr := r.archive.Items(ctx, block)
	stub, stubErr := r.headers.Stub(ctx, block)
	log, logErr := r.headers.Log(ctx)
	if err := errors.Join(itemsErr, stubErr, logErr); err != nil {
		return f.name, err
	}
	it := items[0]
	if locator := items[random.IntN(len(items))]; random.IntN(2) == 0 && len(locator.Parts[0].Data) > 0 {
		it = locator
	}
	if pages, _ := r.indexItems(ctx, block); len(pages) > 0 && random.IntN(2) == 0 {
		it = pages[random.IntN(len(pages))]
	}
	it.Parts = slices.Clone(it.Parts)
	it.Parts[len(it.Parts)-1].Data = slices.Clone(it.Parts[len(it.Parts)-1].Data)
	f.spoil(&it, random)
	routing.SortByDistance(peers, r.point(it.Key))
	to := peers[random.IntN(min(len(peers), forgeTargets))]

	what := fmt.Sprintf("%s %v to %v", f.name, it.Key, to.Addr)
	endpoint, sender, err := r.stranger(n, log)
	if err != nil {
		return what, err
	}
	_, err = sender.Offer(ctx, endpoint, to, admit.Batch{Lots: []admit.Lot{{Records: []*item.Record{it.Pack(stub, item.Blob.Pack)}}}})
	return what, errors.Join(err, endpoint.Close())
}

// forgeCheckpoint announces the true history with invented headers after it,
// signed by the stranger's own attesters, and stays to be pulled from.
func (r *run) forgeCheckpoint(ctx context.Context, n int, peers []transport.Contact) (string, error) {
	const invented, stay = 2000, 3 * time.Second
	random := r.plan.Random("forge", n)
	to := peers[random.IntN(len(peers))]
	what := fmt.Sprintf("checkpoint to %v", to.Addr)
	forged := history.NewBuilder(r.roots[0].ChainID, []ed25519.PrivateKey{r.plan.DrawKey("forger", n)})
	for size := r.archive.Final() + 1; forged.Size() < size; {
		hashes, err := r.archive.HeaderHashes(ctx, forged.Size(), int(min(history.EpochSize, size-forged.Size())))
		if err != nil {
			return what, err
		}
		forged.Append(hashes...)
	}
	forged.Append(make([][32]byte, invented)...)
	log := history.NewLog(forged.Root(r.plan.Sharding()))
	if err := log.Pull(ctx, forged); err != nil {
		return what, err
	}
	endpoint, _, err := r.stranger(n, log)
	if err != nil {
		return what, err
	}
	return what, errors.Join(logsync.Announce(ctx, endpoint, to, log.Size()), beat.Sleep(ctx, stay), endpoint.Close())
}
