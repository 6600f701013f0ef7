package bridge_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/bridge"
	"github.com/larchain/tracewell/internal/lab/longtest"
	"github.com/larchain/tracewell/internal/proof/expected"
	"github.com/larchain/tracewell/internal/proof/index"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

// A downIndex does not answer while its source is down.
type downIndex struct {
	bridge.IndexSource
	of *ranged
}

func (x downIndex) IndexSize(ctx context.Context) (uint64, error) {
	if err := x.of.answer(ctx, x.of.blocks); err != nil {
		return 0, err
	}
	return x.IndexSource.IndexSize(ctx)
}

// An operator runs bridges and tallies at random, and reads the peers' disks whenever one of those says that all is well.
type operator struct {
	*network
	t      *testing.T
	random *rand.Rand
	// folders has a few for each slice, which serve any range.
	folders [][]*disktest.Mem
	// latest has the last run in each folder.
	latest map[*disktest.Mem]*run
	// calm says that no more holders die.
	calm bool
}

// wantOnFiveHosts reads the disks of the peers that are running.
func (o *operator) wantOnFiveHosts(who string, blocks blockset.Set, s bridge.Slice) {
	o.t.Helper()
	live, keys := o.liveCopies(), []item.Key{}
	for _, r := range blocks {
		for block := range blockset.Of(expected.Indexed(r.From, r.To-1)).Values() {
			if block > 0 {
				keys = append(keys, o.keys(block)...)
			}
			if o.index {
				keys = slices.AppendSeq(keys, index.KeysOf(block))
			}
		}
	}
	for _, key := range keys {
		if s.Has(item.Sharding(o.shardBits), key) && len(live[key]) < item.Quorum {
			o.t.Fatalf("%s has passed blocks %v, and %v is on %d live hosts", who, blocks, key, len(live[key]))
		}
	}
}

// sources returns some that have all the blocks and the index between them. One may be down for the first seconds.
func (o *operator) sources() (nodes []bridge.Node) {
	nodes = o.ranges(1 + o.random.IntN(3))
	for i, node := range nodes {
		if nodes[i].Index = (noIndex{}); o.index {
			nodes[i].Index = downIndex{rangedIndex{o.archive, node.Source.(*ranged)}, node.Source.(*ranged)}
		}
	}
	if o.random.IntN(2) == 0 {
		for _, node := range nodes {
			s := node.Source.(*ranged)
			s.down.Store(true)
			time.AfterFunc(time.Duration(o.random.IntN(6000))*time.Millisecond, func() { s.down.Store(false) })
		}
	}
	if o.random.IntN(2) == 0 {
		nodes = append(nodes, o.ranges(1)...)
		nodes[len(nodes)-1].Index = noIndex{}
	}
	return nodes
}

// harm has the holders of a random item die, or half of them. Those that died before come back first, with their disks or with empty ones.
func (o *operator) harm() {
	for i, p := range o.peers {
		if p == nil {
			if o.random.IntN(3) > 0 {
				o.disks[i] = disktest.NewMem()
			}
			o.startPeer(i)
		}
	}
	keys, live := o.keys(1+o.random.Uint64N(uint64(o.blocks))), o.liveCopies()
	holders, spared := live[keys[o.random.IntN(len(keys))]], o.random.IntN(4)/3*item.Copies/2
	left := len(o.peers)
	for _, i := range o.random.Perm(len(o.peers)) {
		if !holders[o.addr(i).Addr()] {
			continue
		} else if spared--; spared >= 0 {
			continue
		}
		if o.stopPeer(i); i > 0 && left > item.Copies {
			left--
		} else { // the way into the network stays open, and eight hosts stay in it
			o.disks[i] = disktest.NewMem()
			o.startPeer(i)
		}
	}
}

// publish runs one slice to its end. It may be killed on the way, and holders may die while it is down, or before it takes stock.
func (o *operator) publish(slice int, blocks blockset.Range) {
	s := setup{From: blocks.From, To: blocks.To - 1, Slice: bridge.Slice{Index: slice, Count: len(o.folders)}}
	folder := &o.folders[slice][o.random.IntN(len(o.folders[slice]))]
	if o.random.IntN(3) == 0 {
		s.FS, s.Sources = *folder, o.sources()
		killed := o.bridge(s)
		time.Sleep(time.Duration(o.random.IntN(3000)) * time.Millisecond)
		delete(o.latest, *folder)
		*folder = (*folder).Clone()
		if killed.stop(); !o.calm && o.random.IntN(2) == 0 {
			o.harm()
		}
	}
	s.FS, s.Sources = *folder, o.sources()
	r := o.bridge(s)
	if err := r.wait(20 * time.Minute); errors.Is(err, errRunning) {
		o.t.Fatalf("slice %v of blocks %v: %v, %+v", s.Slice, blocks, err, r.Status())
	} else if err == nil {
		o.wantOnFiveHosts(fmt.Sprint("slice ", s.Slice), blockset.Of(blocks), s.Slice)
	}
	o.latest[*folder] = r
}

// tally returns the blocks that it calls stored.
func (o *operator) tally() blockset.Set {
	var runs []*run
	for _, folder := range slices.Concat(o.folders...) {
		if r := o.latest[folder]; r != nil {
			runs = append(runs, r)
		}
	}
	if len(o.folders) == 1 || len(runs) == 0 {
		return o.all()
	}
	stored := o.prove(runs)
	o.wantOnFiveHosts("a tally", stored, bridge.Slice{Count: 1})
	return stored
}

// SEEDS sets the number of runs. Peers copy nothing for repair, so no loss heals before the disks are read.
func TestWhateverPassesBlocksIsBorneOutByTheDisks(t *testing.T) {
	longtest.Skip(t)
	seeds, err := strconv.ParseUint(os.Getenv("SEEDS"), 10, 64)
	if err != nil {
		seeds = 12
	}
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 64))
			l := layout{peers: 15, blocks: 24, tick: 10 * time.Millisecond, blockScale: 0.02, shardBits: uint8(3 + random.IntN(6)), index: seed%4 == 3, amend: noRepair}
			simulate(t, l, func(t *testing.T, n *network) {
				o := &operator{network: n, t: t, random: random, latest: map[*disktest.Mem]*run{}}
				for range 1 + seed%3 {
					o.folders = append(o.folders, []*disktest.Mem{disktest.NewMem(), disktest.NewMem()}[:1+random.IntN(3)/2])
				}
				last := uint64(n.blocks)
				var ranges []blockset.Range
				for range 2 {
					first := 1 + random.Uint64N(last)
					ranges = append(ranges, blockset.Through(first, first+random.Uint64N(last+1-first)))
					for slice := range o.folders {
						o.publish(slice, ranges[len(ranges)-1])
					}
					o.harm()
					o.tally()
					// A rerun has an earlier range, or a part of one.
					again := ranges[random.IntN(len(ranges))]
					again.From += random.Uint64N(2) * random.Uint64N(again.Len())
					for slice := range o.folders {
						o.publish(slice, again)
					}
					o.tally()
				}
				// Two ranges that overlap now cover the chain, so nothing may be left out.
				o.calm = true
				for slice := range o.folders {
					middle := 1 + random.Uint64N(last)
					o.publish(slice, blockset.Through(1, middle))
					o.publish(slice, blockset.Through(1+random.Uint64N(middle), last))
				}
				if stored := o.tally(); !slices.Equal(stored, n.all()) {
					t.Errorf("every slice has ended, and the tally calls only blocks %v stored", stored)
				}
			})
		})
	}
}
