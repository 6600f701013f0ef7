package runner

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"runtime/debug"
	"slices"
	"sync"

	"github.com/larchain/tracewell/internal/api/gateway"
	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/bridge"
	"github.com/larchain/tracewell/internal/lab/catalog"
	"github.com/larchain/tracewell/internal/lab/plan"
	"github.com/larchain/tracewell/internal/lab/record"
	"github.com/larchain/tracewell/internal/larchain/ledger"
	"github.com/larchain/tracewell/internal/node/feed"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/admit"
)

// serve builds the machine's range of blocks, and serves it on the ordinary feed. So the machines together are one archive node.
func (s *share) serve(ctx context.Context, model *ledger.Ledger) error {
	from, to := s.Spread.Range(s.Machine)
	extract, err := s.Index.Extract(ctx, model, from, to, s.Folder)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", s.Feeds[s.Machine].String())
	if err != nil {
		return fmt.Errorf("serving the machine's blocks: %w", err)
	}
	serving, stop := context.WithCancel(context.Background())
	ended := make(chan error, 1)
	handler := feed.NewServer(feed.Config{Node: extract}).Handler()
	handler.HandleFunc("POST "+backupPath+"{slice}/{read}", s.serveBackup)
	go func() { ended <- gateway.Serve(serving, listener, handler) }()
	s.stopServing = func() error {
		stop()
		return errors.Join(<-ended, extract.Close())
	}
	return nil
}

// A slice is a machine's part of the load, or a [backup] of another's. It counts its bridge's receipts again for itself.
type slice struct {
	*share
	bridge.Slice
	publisher *publisher
	sharding  item.Sharding
	bundles   int // in the slice
	remotes   []*feed.Remote

	mu       sync.Mutex
	prints   map[uint64]catalog.Print
	signers  map[item.Key][item.Quorum]uint32 // IPv4 addresses
	read     int                              // bundles
	stored   int                              // bundles with five
	locators map[item.Shard]int               // likewise
	placed   blockset.Set
	// kept has a backup's entries, which belong in another machine's record.
	kept   []record.Entry
	closed bool
}

func newSlice(s *share, f *publisher, index int) *slice {
	l := &slice{
		share: s, publisher: f, Slice: bridge.Slice{Index: index, Count: len(s.Feeds)}, sharding: item.Sharding(s.plan.Sharding()),
		prints: map[uint64]catalog.Print{}, signers: map[item.Key][item.Quorum]uint32{}, locators: map[item.Shard]int{},
	}
	for block := range s.plan.Blocks {
		if l.Has(l.sharding, item.BundleKey(block+1)) {
			l.bundles++
		}
	}
	f.addr, f.checker, f.to, f.configure = plan.RangeBridgeAddr(s.Machine), plan.CheckerAddr(s.Machine), s.plan.Blocks, l.configure
	return l
}

func (l *slice) configure(c *bridge.Config) {
	c.Slice, c.OnReceipt, c.OnPlaced = l.Slice, l.onReceipt, l.onPlaced
	code := feed.NewCode()
	for machine, addr := range l.Feeds {
		remote := feed.NewRemote(addr.String())
		remote.ShareCode(code)
		l.remotes = append(l.remotes, remote)
		c.Sources = append(c.Sources, bridge.Node{Name: fmt.Sprint("machine ", machine), Source: printed{remote, l}, OnIdle: remote.Close})
	}
}

// close stops the bridge, and lets go of what only that needs.
func (l *slice) close() {
	defer debug.FreeOSMemory()
	l.publisher.stop()
	l.publisher.bridge, l.publisher.disk = nil, nil
	for _, remote := range l.remotes {
		remote.Close()
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.remotes, l.signers, l.prints, l.closed = nil, nil, nil, true
}

// printed is a source whose bundles' prints are noted.
type printed struct {
	*feed.Remote
	slice *slice
}

func (s printed) Items(ctx context.Context, block uint64) ([]item.Item, error) {
	return s.slice.note(s.Remote.Items(ctx, block))
}

func (s printed) ItemsWithin(ctx context.Context, block uint64, bytes int) ([]item.Item, error) {
	return s.slice.note(s.Remote.ItemsWithin(ctx, block, bytes))
}

func (l *slice) note(items []item.Item, err error) ([]item.Item, error) {
	if err == nil {
		bundle := catalog.PrintOf(items[0].Parts)
		l.mu.Lock()
		defer l.mu.Unlock()
		l.prints[items[0].Block] = bundle
		l.read = len(l.prints)
	}
	return items, err
}

func (l *slice) onReceipt(receipt admit.Receipt) {
	host, counts := l.publisher.signer(receipt)
	if !counts {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, key := range receipt.Keys {
		switch {
		case l.isPlaced(), !l.sign(key, host):
		case key.Kind == item.Locator:
			l.locators[l.sharding.Of(key)]++
		case key.Kind == item.Bundle:
			l.stored++
			l.enter(record.Entry{Stored: &record.Stored{Block: key.Block(), Hosts: item.Quorum, Print: l.prints[key.Block()]}})
		}
	}
}

// sign reports whether a host is an item's fifth.
func (l *slice) sign(key item.Key, host netip.Addr) bool {
	ip := host.Unmap().As4()
	signers, signer := l.signers[key], binary.BigEndian.Uint32(ip[:])
	n := slices.Index(signers[:], 0)
	if n < 0 || slices.Contains(signers[:], signer) {
		return false
	}
	signers[n] = signer
	l.signers[key] = signers
	return n+1 == item.Quorum
}

func (l *slice) onPlaced(run bridge.Run) {
	l.mu.Lock()
	defer l.mu.Unlock()
	before := l.isPlaced()
	if l.placed.Add(run.Blocks); !before && l.isPlaced() {
		l.enter(record.Entry{Placed: &record.Placed{Locators: l.locators, Backup: l.Index != l.Machine}})
	}
}

// enter needs l.mu.
func (l *slice) enter(e record.Entry) {
	if l.Index == l.Machine {
		l.history.Add(e)
	} else {
		l.kept = append(l.kept, e)
	}
}

// isPlaced reports whether the bridge has counted all as stored. A later receipt comes too late to count.
func (l *slice) isPlaced() bool {
	return l.placed.Covers(blockset.Set{blockset.Through(1, l.plan.Blocks)})
}

// progress returns the thousandths of the slice's bundles that five hosts have signed for.
func (l *slice) progress() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.Published || l.bundles == 0 {
		return 1000
	}
	return 1000 * l.stored / l.bundles
}

// readShare returns the thousandths of the slice's bundles that its bridge has read.
func (l *slice) readShare() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.bundles == 0 {
		return 1000
	}
	return 1000 * l.read / l.bundles
}
