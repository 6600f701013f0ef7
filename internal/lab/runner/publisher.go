package runner

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"sync"

	"github.com/larchain/tracewell/internal/bridge"
	"github.com/larchain/tracewell/internal/lab/catalog"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/lab/plan"
	"github.com/larchain/tracewell/internal/lab/record"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/larchain/chainindex"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/admit"
	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

// A publisher runs the product's bridge, and counts its receipts again for itself.
type publisher struct {
	run *run
	// The bridge has addr, and makes its spot checks from checker.
	addr, checker netip.AddrPort
	to            uint64 // as in a [bridge.Config]
	// configure gives a bridge its sources, and whom it tells of its progress.
	configure func(*bridge.Config)

	// One goroutine at a time starts and stops the bridge.
	bridge  *bridge.Bridge // the latest
	disk    disk.FS
	kill    func()        // nil while the bridge is down
	ended   chan struct{} // closed when the latest bridge has
	outages int           // stop_bridges events that are on

	mu      sync.Mutex
	signers map[catalog.ID][]netip.Addr // for blocks that are not stored yet
	stored  map[uint64]bool
	newest  uint64
	err     error
}

func newPublisher(r *run) *publisher {
	f := &publisher{run: r, addr: plan.BridgeAddr(), checker: plan.CheckerAddr(0), disk: disktest.NewMem(), signers: map[catalog.ID][]netip.Addr{}, stored: map[uint64]bool{}}
	f.configure = func(c *bridge.Config) {
		c.Sources, c.OnReceipt, c.OnStored = []bridge.Node{{Source: catalogued{r.archive, r.truth}, Index: r.indexSource()}}, f.onReceipt, f.onStored
	}
	return f
}

// catalogued is a source whose items are all entered in a catalog.
type catalogued struct {
	bridge.Source
	truth *catalog.Catalog
}

func (s catalogued) Items(ctx context.Context, block uint64) ([]item.Item, error) {
	items, err := s.Source.Items(ctx, block)
	if err != nil {
		return nil, err
	}
	s.truth.Add(block, items)
	if epoch := block / history.EpochSize; block == item.EpochEnd(epoch) { // the bridge makes that item itself
		hashes, err := s.HeaderHashes(ctx, epoch*history.EpochSize, history.EpochSize)
		if err != nil {
			return nil, err
		}
		s.truth.AddSingle(item.NewEpoch(epoch, hashes))
	}
	return items, nil
}

func (f *publisher) start() error {
	r := f.run
	conn, err := r.world.Listen(f.addr, netsim.Peer)
	if err != nil {
		return err
	}
	stranger, err := r.world.Listen(f.checker, netsim.Peer)
	if err != nil {
		return errors.Join(err, conn.Close())
	}
	config := bridge.Config{
		Root: r.root(), Conn: conn, FS: f.disk, Verifier: chainindex.ForHolder(r.root()), Stranger: stranger, To: f.to, Logger: r.log.With("in", "bridge"),
	}
	f.configure(&config)
	b, err := bridge.Open(config)
	if err != nil {
		return fmt.Errorf("starting the bridge: %w", err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	f.bridge, f.ended = b, make(chan struct{})
	go func() {
		defer close(f.ended)
		if err := b.Run(ctx); ctx.Err() == nil && (err != nil || f.to == 0) {
			f.mu.Lock()
			defer f.mu.Unlock()
			f.err = errors.Join(errors.New("the bridge stopped by itself"), err)
		}
	}()
	f.kill = func() {
		conn.SetPaused(true)
		stranger.SetPaused(true)
		if memory, ok := f.disk.(*disktest.Mem); ok {
			f.disk = memory.Clone()
		}
		cancel()
		<-f.ended
	}
	return nil
}

// stop ends the bridge as SIGKILL would: it sends and writes nothing more.
func (f *publisher) stop() {
	if f.kill != nil {
		f.kill()
		f.kill = nil
	}
}

func (f *publisher) beginOutage() {
	f.outages++
	f.stop()
}

// endOutage brings the bridge back, if it is to run during the traffic at all.
func (f *publisher) endOutage() error {
	if f.outages--; f.outages > 0 || f.run.plan.BlockInterval() == 0 {
		return nil
	}
	return f.start()
}

func (f *publisher) failure() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.err
}

// signer records a sound receipt, and returns its host. That does not count if no stranger can read its copy.
func (f *publisher) signer(receipt admit.Receipt) (host netip.Addr, counts bool) {
	if !receipt.Valid(f.run.roots[0].ChainID) {
		return host, false
	}
	f.run.history.Add(record.Entry{Receipt: &record.Receipt{Peer: receipt.Holder.Addr, Items: len(receipt.Keys)}})
	return receipt.Holder.Addr.Addr(), !f.run.fleet.IsUnreachable(receipt.Holder.Addr)
}

func (f *publisher) onReceipt(receipt admit.Receipt) {
	host, counts := f.signer(receipt)
	if !counts {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, key := range receipt.Keys {
		if id, block, ok := f.run.truth.Find(key); ok && key.Kind <= item.Locator && !f.stored[block] && !slices.Contains(f.signers[id], host) {
			f.signers[id] = append(f.signers[id], host)
		}
	}
}

func (f *publisher) onStored(block uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if block == 0 || f.stored[block] {
		return
	}
	f.stored[block], f.newest = true, max(f.newest, block)
	first, next := f.run.truth.Block(block)
	var hosts int
	for id := first; id < next; id++ {
		if signers := len(f.signers[id]); id == first || signers < hosts {
			hosts = signers
		}
		delete(f.signers, id)
	}
	f.run.history.Add(record.Entry{Stored: &record.Stored{Block: block, Hosts: hosts, Print: f.run.truth.Print(block)}})
}

func (f *publisher) isStored(block uint64) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.stored[block]
}

// storedBlocks returns the stored blocks in order.
func (f *publisher) storedBlocks() []uint64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Sorted(maps.Keys(f.stored))
}

// resolve turns a workload's block, which may count back from the newest stored one, into a number.
func (f *publisher) resolve(block int64) uint64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return workload.Request{Block: block}.Resolve(f.newest)
}
