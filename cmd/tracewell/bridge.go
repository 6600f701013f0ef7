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
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/base/metrics"
	"github.com/larchain/tracewell/internal/base/occupant"
	"github.com/larchain/tracewell/internal/base/progress"
	"github.com/larchain/tracewell/internal/base/textfile"
	"github.com/larchain/tracewell/internal/bridge"
	"github.com/larchain/tracewell/internal/larchain/chainindex"
	"github.com/larchain/tracewell/internal/node/archive"
	"github.com/larchain/tracewell/internal/node/feed"
	"github.com/larchain/tracewell/internal/overlay/addressbook"
	"github.com/larchain/tracewell/internal/overlay/host"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/storage/disk"
)

func init() { register("bridge", "Publish an archive node's blocks to the peers.", &bridgeCmd{}) }

type bridgeCmd struct {
	Root   string  `required:"" env:"TRACEWELL_ROOT" type:"path" placeholder:"FILE" help:"The network's root file."`
	Data   string  `required:"" type:"path" placeholder:"DIR" help:"The folder for receipts and progress."`
	Source string  `required:"" type:"path" placeholder:"URL" help:"The archive node to read blocks from, or a file from \"larchain index\"."`
	From   uint64  `default:"1" placeholder:"N" help:"The first block to publish."`
	To     *uint64 `placeholder:"N" help:"The last block to publish, after which the bridge exits. Without it, the bridge follows the chain."`
	Listen string  `placeholder:"HOST:PORT" help:"The UDP address from which peers and partners fetch. The default is any port, or this bridge's in --partners."`
	HTTP   string  `name:"http" placeholder:"HOST:PORT" help:"Serve /health, /metrics and /status here."`

	NoIndex bool `help:"Publish only what traces need, and not the index from which clients read state."`

	Partners string `and:"partners" type:"path" placeholder:"FILE" help:"A list of all the bridges that share a backfill, as one HOST:PORT a line. They pool their blocks, which saves the peers much work."`
	Self     *int   `and:"partners" placeholder:"N" help:"This bridge's place in --partners, from 0."`

	Entries bootstrapFlag `embed:""`
}

func (c *bridgeCmd) Validate() error {
	if first := max(c.From, 1); c.To != nil && *c.To < first {
		return fmt.Errorf("--to %d is before the first block, %d", *c.To, first)
	}
	if c.Partners != "" && c.To == nil {
		return errors.New("--partners needs --to: each bridge reads a range of its own")
	}
	return errors.Join(host.CheckAddress("--listen", cmp.Or(c.Listen, ":0")), host.CheckAddress("--http", cmp.Or(c.HTTP, ":0")))
}

// readPartners fills in a bridge's partners, if it has any.
func (c *bridgeCmd) readPartners(ctx context.Context, cfg *bridge.Config) error {
	if c.Partners == "" {
		return nil
	}
	text, err := textfile.Read(c.Partners, maxListFile)
	if err != nil {
		return err
	}
	for _, entry := range textfile.Words(string(text)) {
		if err := host.CheckRemote(c.Partners+" has", entry); err != nil {
			return err
		}
		switch found := routing.Resolve(ctx, []string{entry}); {
		case len(found) == 0:
			return fmt.Errorf("%s has %q, whose address cannot be found", c.Partners, entry)
		case slices.Contains(cfg.Partners, found[0].Addr):
			return fmt.Errorf("%s has %v twice", c.Partners, found[0].Addr)
		default:
			cfg.Partners = append(cfg.Partners, found[0].Addr)
		}
	}
	if cfg.Self = *c.Self; cfg.Self < 0 || cfg.Self >= len(cfg.Partners) {
		return fmt.Errorf("--self %d: %s lists %d bridges, which count from 0", cfg.Self, c.Partners, len(cfg.Partners))
	}
	c.Listen = cmp.Or(c.Listen, fmt.Sprintf(":%d", cfg.Partners[cfg.Self].Port()))
	return nil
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
	host.SlackenTimers(c.To != nil)
	root, err := c.Entries.loadRoot(c.Root)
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
		Root: root, FS: folder, Verifier: chainindex.ForHolder(root),
		From: max(c.From, 1), To: *cmp.Or(c.To, new(uint64)), Version: version(), Logger: slog.Default(),
	}
	if err := c.readPartners(ctx, &cfg); err != nil {
		return err
	}
	if !isURL(c.Source) {
		index, err := loadIndex(c.Source)
		if err != nil {
			return err
		}
		cfg.To = cmp.Or(cfg.To, index.Blocks())
		if cfg.Source, err = index.Open(ctx, cfg.From, cfg.To); err != nil {
			return err
		}
		tables, err := disk.Inspect(c.Source + tablesSuffix)
		if err == nil {
			defer tables.Close()
			cfg.Index, err = index.OpenTables(tables)
		}
		if disk.IgnoreMissing(err) != nil {
			return fmt.Errorf("%s: %w", c.Source+tablesSuffix, err)
		}
	} else {
		remote := feed.NewRemote(c.Source)
		defer remote.Close()
		cfg.Source, cfg.Index = remote, remote
	}
	if c.NoIndex {
		cfg.Index = nil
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
		fmt.Fprintf(stdout, "stored %d of blocks %d to %d\n", p.Stored.Within(blockset.Through(cfg.From, last)).Len(), cfg.From, last)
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
	for last := cfg.To; ; {
		select {
		case err := <-done:
			if bar != nil {
				bar.Set(int64(b.Progress().Stored.Within(blockset.Through(cfg.From, last)).Len()))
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
		stored, total := p.Stored.Within(blockset.Through(cfg.From, last)).Len(), last-cfg.From+1
		if bar == nil {
			bar = progress.Start(barOutput(), "blocks stored", int64(total))
		}
		if bar.Set(int64(stored)); stored == total {
			bar.Stop()
			if cfg.To == 0 {
				cfg.Logger.Info("following the chain", "from", last+1)
			} else if len(cfg.Partners) > 1 {
				cfg.Logger.Info("staying for as long as partners have blocks to hand over")
			}
			return <-done
		}
	}
}
