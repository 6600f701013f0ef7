package fleet

import (
	"io"
	"maps"
	"slices"
	"sync"

	"github.com/larchain/tracewell/internal/lab/catalog"
	"github.com/larchain/tracewell/internal/lab/record"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/store"
)

// A Census is what the disks of the honest running peers hold.
type Census struct {
	// Held lists each peer's sound copies, mirrors included.
	Held map[int][]catalog.ID
	// Foreign lists the records that are not true copies of any item.
	Foreign []record.Foreign
	// Hosts counts, for each item, the distinct hosts with a sound, durable copy, and Mirrors those with a sound mirror.
	Hosts, Mirrors []int
	// Served counts the hosts of all the peers in [Fleet.Serving] in the same way as Hosts.
	Served []int
}

// Census reads every byte on the disks of the peers that serve what they hold,
// and compares it with the catalog. It asks no peer anything.
func (f *Fleet) Census(truth *catalog.Catalog) (*Census, error) {
	c := &Census{Held: map[int][]catalog.ID{}}
	served, durable, mirrored := map[int][]catalog.ID{}, map[int][]catalog.ID{}, map[int][]catalog.ID{}
	mirrors := f.Mirrors()
	var mu sync.Mutex
	err := f.each(f.Serving(), func(m *member) error {
		peer := m.spec.Index
		held, extra, foreign, err := f.walk(peer, truth, mirrors[peer])
		mu.Lock()
		defer mu.Unlock()
		if served[peer] = held; f.honest(m) {
			durable[peer], mirrored[peer] = held, extra
			c.Held[peer], c.Foreign = slices.Concat(held, extra), append(c.Foreign, foreign...)
		}
		return err
	})
	c.Hosts, c.Mirrors, c.Served = f.countHosts(durable, truth.Len()), f.countHosts(mirrored, truth.Len()), f.countHosts(served, truth.Len())
	return c, err
}

func (f *Fleet) countHosts(held map[int][]catalog.ID, items int) []int {
	hosts, lastHost := make([]int, items), slices.Repeat([]int{-1}, items)
	for _, peer := range slices.Sorted(maps.Keys(held)) { // a host's peers are adjacent
		host := f.members[peer].spec.Host
		for _, id := range held[peer] {
			if lastHost[id] != host {
				lastHost[id] = host
				hosts[id]++
			}
		}
	}
	return hosts
}

// Walk visits every record on a peer's disk, whether or not the peer runs.
func (f *Fleet) Walk(peer int, visit func(*item.Record) error) error {
	folder, err := f.world.Disk(peer).Inspect()
	if err != nil {
		return err
	}
	if closer, ok := folder.(io.Closer); ok {
		defer closer.Close()
	}
	return store.Walk(folder, visit)
}

func (f *Fleet) walk(peer int, truth *catalog.Catalog, mirrors []item.Shard) (held, mirrored []catalog.ID, foreign []record.Foreign, err error) {
	err = f.Walk(peer, func(r *item.Record) error {
		switch id, ok := truth.Match(r); {
		case !ok:
			foreign = append(foreign, record.Foreign{Peer: peer, Item: r.Key.String()})
		case slices.Contains(mirrors, f.sharding.Of(r.Key)):
			mirrored = append(mirrored, id)
		default:
			held = append(held, id)
		}
		return nil
	})
	return held, mirrored, foreign, err
}

// Copies returns what the census found of one block.
func (c *Census) Copies(truth *catalog.Catalog, block uint64) record.Copies {
	first, next := truth.Block(block)
	if next == 0 || int(next) > len(c.Hosts) {
		return record.Copies{Block: block}
	}
	return record.Copies{
		Block: block, Bundle: c.Hosts[first], Locator: slices.Min(c.Hosts[first+1 : next]), Mirrors: c.Mirrors[first], Served: slices.Min(c.Served[first:next]),
	}
}
