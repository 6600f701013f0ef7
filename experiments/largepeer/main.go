// Command largepeer gives a peer's folder every block of a chain, as in a network of
// a few peers. measure.py then times real peers on it. 108,000 blocks make 20 GB:
//
//	tracewell larchain index --blocks 108000 --out chain.index --root-out root.json \
//	  --hosts address --bootstrap 127.92.0.1:7847,127.92.0.2:7847
//	go run ./largepeer chain.index root.json FOLDER
//	largepeer/measure.py PROGRAM root.json FOLDER 9 100
package main

import (
	"context"
	"os"
	"slices"
	"sync"

	"github.com/larchain/tracewell/internal/node/archive"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/historydisk"
	"github.com/larchain/tracewell/internal/storage/store"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// anyParts accepts any item of this many parts, which saves replaying what has just been built.
type anyParts int

func (n anyParts) Open(item.Key, history.Proven, item.Part) (item.Check, error) { return n, nil }
func (n anyParts) Parts() int                                                   { return int(n) }
func (anyParts) Feed(item.Part) error                                           { return nil }

func main() {
	ctx := context.Background()
	index, root := must(archive.LoadIndex(os.Args[1])), must(history.LoadRoot(os.Args[2]))
	source := must(index.Open(ctx, 1, index.Blocks()))
	quota := must(disk.NewQuota(must(disk.Open(os.Args[3])), 24e9))
	saved, headers := historydisk.Open(root, quota), history.NewLog(root)
	must(0, saved.Pull(ctx, source))
	must(0, saved.Sync())
	must(0, headers.Pull(ctx, source))
	s := must(store.Open(quota, store.Config{Sharding: item.Sharding(root.ShardBits), Network: root.Network()}))
	const atOnce = 16
	for first := uint64(0); first <= index.Blocks(); first += atOnce {
		must(0, headers.Fill(ctx, source, first/history.EpochSize))
		var builders sync.WaitGroup
		var built [atOnce][]item.Verified
		for block := max(first, 1); block < first+atOnce && block <= index.Blocks(); block++ {
			builders.Go(func() {
				header := must(headers.Header(block))
				for _, it := range must(source.Items(ctx, block)) {
					built[block-first] = append(built[block-first], must(item.Verify(anyParts(len(it.Parts)), it.Key, header, it.Parts)))
				}
			})
		}
		builders.Wait()
		must(0, s.Put(slices.Concat(built[:]...)))
	}
	must(0, s.Close())
}
