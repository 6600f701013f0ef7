package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/url"
	"os"
	"runtime"
	"runtime/debug"
	"strings"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/base/metrics"
	"github.com/larchain/tracewell/internal/base/occupant"
	"github.com/larchain/tracewell/internal/base/progress"
	"github.com/larchain/tracewell/internal/bridge"
	"github.com/larchain/tracewell/internal/chains"
	"github.com/larchain/tracewell/internal/node/archive"
	"github.com/larchain/tracewell/internal/node/feed"
	"github.com/larchain/tracewell/internal/overlay/addressbook"
	"github.com/larchain/tracewell/internal/overlay/host"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/storage/disk"
)

func init() { register("bridge", "Publish an archive node's blocks to the peers.", &bridgeCmd{}) }

type bridgeCmd struct {
	Root    string   `required:"" env:"TRACEWELL_ROOT" type:"path" placeholder:"FILE" help:"The network's root file."`
	Data    string   `required:"" type:"path" placeholder:"DIR" help:"The folder for receipts and progress."`
	Sources []string `name:"source" required:"" type:"path" placeholder:"URL" help:"An archive node to read blocks from, or a file from \"larchain index\". Repeat it for several, each of which may have only a range."`
	From    uint64   `default:"1" placeholder:"N" help:"The first block to publish."`
	To      *uint64  `placeholder:"N" help:"The last block to publish, after which the bridge exits. Without it, the bridge follows the chain."`
	Slice   string   `default:"0/1" placeholder:"I/N" help:"Place only part I of N of the key space, from 0. \"tracewell tally\" says which blocks the slices have stored together."`
	Listen  string   `placeholder:"HOST:PORT" help:"The UDP address from which peers fetch. The default is any port."`
	HTTP    string   `name:"http" placeholder:"HOST:PORT" help:"Serve /health, /metrics and /status here."`

	NoIndex bool `help:"Publish only what traces need, and not the index from which clients read state."`

	Entries bootstrapFlag `embed:""`
}

func (c *bridgeCmd) Validate() error {
	if first := max(c.From, 1); c.To != nil && *c.To < first {
		return fmt.Errorf("--to %d is before the first block, %d", *c.To, first)
	}
	if _, err := bridge.ParseSlice(c.Slice); err != nil {
		return fmt.Errorf("--slice: %w", err)
	}
	return errors.Join(host.CheckAddress("--listen", cmp.Or(c.Listen, ":0")), host.CheckAddress("--http", cmp.Or(c.HTTP, ":0")))
}

// openSource returns one of the bridge's sources, and a function that closes it. A file's last block is the default for --to.
func (c *bridgeCmd) openSource(ctx context.Context, source string, code *feed.Code, cfg *bridge.Config) (bridge.Node, func(), error) {
	if isURL(source) {
		remote := feed.NewRemote(source)
		remote.ShareCode(code)
		return bridge.Node{Name: hostOf(source), Source: remote, Index: remote, OnIdle: remote.Close}, remote.Close, nil
	}
	node, closeNode := bridge.Node{Name: source}, func() {}
	if len(c.Sources) > 1 {
		return node, nil, errors.New("each of several sources must be an archive node's URL, such as http://127.0.0.1:8546")
	}
	index, err := loadIndex(source)
	if err != nil {
		return node, nil, err
	}
	cfg.To = cmp.Or(cfg.To, index.Blocks())
	if node.Source, err = index.Open(ctx, cfg.From, cfg.To); err != nil {
		return node, nil, err
	}
	tables, err := disk.Inspect(source + tablesSuffix)
	if err == nil {
		closeNode = func() { _ = tables.Close() } // it is only read
		node.Index, err = index.OpenTables(tables)
	}
	if disk.IgnoreMissing(err) != nil {
		closeNode()
		return node, nil, fmt.Errorf("%s: %w", source+tablesSuffix, err)
	}
	return node, closeNode, nil
}

// hostOf leaves out the parts of a URL that may hold a key.
func hostOf(source string) string {
	if source = strings.TrimSpace(source); !strings.Contains(source, "://") {
		source = "//" + source
	}
	if u, err := url.Parse(source); err == nil {
		return u.Host
	}
	return "a mistyped URL"
}

// listen opens a bridge's two sockets.
func (c *bridgeCmd) listen(ctx context.Context, cfg *bridge.Config) (err error) {
	addr := strings.TrimSpace(cmp.Or(c.Listen, ":0"))
	if cfg.Conn, err = host.ListenUDP(ctx, "--listen", addr, cfg.Logger); err != nil {
		return err
	}
	name, _, _ := net.SplitHostPort(addr)
	if cfg.Stranger, err = transport.Listen(net.JoinHostPort(name, "0")); err != nil {
		return errors.Join(err, cfg.Conn.Close())
	}
	return nil
}

// isURL reports whether a source has a scheme or a port. A mistyped file's
// name has neither, and must not be looked up as a host's.
func isURL(source string) bool {
	u, err := url.Parse("//" + strings.TrimSpace(source))
	return strings.Contains(source, "://") || err == nil && u.Port() != ""
}

// loadIndex reads the file that a source names. One that cannot be opened
// may be a URL without its scheme, which can hold a key, so the error leaves it out.
func loadIndex(source string) (*archive.Index, error) {
	index, err := archive.LoadIndex(source)
	if failed, ok := errors.AsType[*os.PathError](err); ok {
		return nil, fmt.Errorf("--source is taken for an index file: %w; for an archive node, write a URL such as http://127.0.0.1:8546", failed.Err)
	}
	return index, err
}

func (c *bridgeCmd) Run(ctx context.Context) error {
	host.SlackenTimers()
	root, err := c.Entries.loadRoot(c.Root)
	if err != nil {
		return err
	}
	network, err := chains.Of(root)
	if err != nil {
		return err
	}
	folder, err := disk.Occupy(c.Data, occupant.Bridge)
	if err != nil {
		return err
	}
	defer folder.Close()
	if len(root.Bootstrap)+len(addressbook.Load(folder)) == 0 {
		return fmt.Errorf("%s lists no bootstrap address, so no peer can be found; name one with --bootstrap", c.Root)
	}
	cfg := bridge.Config{
		Root: root, FS: folder, Verifier: network.Holder(),
		From: max(c.From, 1), To: *cmp.Or(c.To, new(uint64)), Version: version(), Logger: slog.Default(),
	}
	cfg.Slice, _ = bridge.ParseSlice(c.Slice) // Validate has passed it
	code := feed.NewCode()
	for _, source := range c.Sources {
		node, closeNode, err := c.openSource(ctx, source, code, &cfg)
		if err != nil {
			return err
		}
		defer closeNode()
		if c.NoIndex || root.Ethereum != nil {
			node.Index = nil
		}
		cfg.Sources = append(cfg.Sources, node)
	}
	var monitor net.Listener
	if c.HTTP != "" {
		if monitor, err = host.ListenTCP(ctx, "--http", c.HTTP, cfg.Logger); err != nil {
			return err
		}
		defer monitor.Close()
	}
	if err := c.listen(ctx, &cfg); err != nil {
		return err
	}
	limitHeap()
	return runBridge(ctx, cfg, monitor)
}

// limitHeap gives the collector a bridge's limit, on top of what a source in this process has taken. GOMEMLIMIT overrides it.
func limitHeap() {
	if os.Getenv("GOMEMLIMIT") == "" {
		var stats runtime.MemStats
		debug.FreeOSMemory()
		runtime.ReadMemStats(&stats)
		debug.SetMemoryLimit(int64(stats.HeapInuse)*3/2 + bridge.HeapLimit)
	}
}

// runBridge runs a bridge to its end, and shows its status on monitor unless that is nil.
func runBridge(ctx context.Context, cfg bridge.Config, monitor net.Listener) error {
	b, err := bridge.Open(cfg)
	if err != nil {
		return err
	}
	if monitor != nil {
		var server sync.WaitGroup
		defer server.Wait()
		serving, stop := context.WithCancel(ctx)
		defer stop()
		server.Go(func() {
			if err := metrics.Serve(serving, monitor, metrics.Handler(b.Status)); err != nil {
				cfg.Logger.Error("--http has stopped", "err", err)
			}
		})
	}
	done := make(chan error, 1)
	go func() { done <- b.Run(ctx) }()
	err = watchBridge(b, cfg, done)
	p := b.Progress()
	if last := cmp.Or(cfg.To, p.Final); last >= cfg.From && (err == nil || errors.Is(err, context.Canceled)) {
		if placed := p.Placed.Within(blockset.Through(cfg.From, last)).Len(); cfg.Slice.Count > 1 {
			fmt.Fprintf(stdout, "placed slice %v of %d of blocks %d to %d\n", cfg.Slice, placed, cfg.From, last)
		} else {
			fmt.Fprintf(stdout, "stored %d of blocks %d to %d\n", placed, cfg.From, last)
		}
	}
	switch {
	case !errors.Is(err, context.Canceled):
		return err
	case cfg.To != 0:
		return errors.New("interrupted; the same command carries on from here")
	}
	return nil
}

// watchBridge shows a bar for the backfill, and returns what done delivers.
func watchBridge(b *bridge.Bridge, cfg bridge.Config, done <-chan error) error {
	tick := time.NewTicker(250 * time.Millisecond)
	defer tick.Stop()
	var bar *progress.Bar
	title := "blocks stored"
	if cfg.Slice.Count > 1 {
		title = fmt.Sprintf("blocks placed for slice %v", cfg.Slice)
	}
	for last := cfg.To; ; {
		select {
		case err := <-done:
			if bar != nil {
				bar.Set(int64(b.Progress().Placed.Within(blockset.Through(cfg.From, last)).Len()))
				bar.Stop()
			}
			return err
		case <-tick.C:
		}
		p := b.Progress()
		if last = cmp.Or(last, p.Final); last < cfg.From {
			last = 0
			continue
		}
		stored, total := p.Placed.Within(blockset.Through(cfg.From, last)).Len(), last-cfg.From+1
		if bar == nil {
			bar = progress.Start(barOutput(), title, int64(total))
		}
		if bar.Set(int64(stored)); stored == total {
			bar.Stop()
			if cfg.To == 0 {
				cfg.Logger.Info("following the chain", "from", last+1)
			}
			return <-done
		}
	}
}
