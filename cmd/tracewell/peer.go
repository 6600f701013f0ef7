package main

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"net/netip"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchain/tracewell/internal/base/occupant"
	"github.com/larchain/tracewell/internal/base/runqueue"
	"github.com/larchain/tracewell/internal/chains"
	"github.com/larchain/tracewell/internal/overlay/host"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/peer/monitor"
	"github.com/larchain/tracewell/internal/peer/portmap"
	"github.com/larchain/tracewell/internal/peer/retirement"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/store"
)

func init() { register("peer", "Store a share of the chain, and serve it to others.", &peerCmd{}) }

type peerCmd struct {
	Root          string         `required:"" env:"TRACEWELL_ROOT" type:"path" placeholder:"FILE" help:"The network's root file."`
	Entries       bootstrapFlag  `embed:""`
	Data          string         `required:"" type:"path" placeholder:"DIR" help:"The peer's own folder, for its key and its data."`
	Capacity      disk.Bytes     `default:"5GB" help:"Most that the folder may ever hold."`
	Listen        string         `default:":7847" help:"UDP address to listen on, as HOST:PORT. With no host, all of IPv4 and IPv6."`
	Advertise     string         `placeholder:"HOST[:PORT]" help:"Where others reach this peer, if not at the address that its packets come from."`
	PortMapping   bool           `default:"true" negatable:"" env:"TRACEWELL_PORT_MAPPING" help:"Behind a home router, ask it to forward the port, by PCP, NAT-PMP or UPnP. On by default."`
	UploadLimit   host.Bandwidth `placeholder:"SPEED" help:"Most that the peer sends, such as 10Mbit/s or 2MB/s. No limit by default."`
	DownloadLimit host.Bandwidth `placeholder:"SPEED" help:"Most that the peer fetches. No limit by default."`
	Mirrors       bool           `default:"true" negatable:"" env:"TRACEWELL_MIRRORS" help:"Keep extra copies in idle room, so that near clients wait less. On by default."`
	MaxTransfers  int            `default:"256" help:"Most requests that are answered at once."`
	HTTP          string         `name:"http" placeholder:"HOST:PORT" help:"Serve a dashboard, metrics and health checks here, such as 127.0.0.1:7848."`
}

func (c *peerCmd) Validate() error {
	if c.MaxTransfers < 1 {
		return errors.New("--max-transfers must be at least 1")
	}
	_, err := host.ParseAdvertised(c.Advertise, 1)
	if c.HTTP != "" {
		err = errors.Join(err, host.CheckAddress("--http", c.HTTP))
	}
	return errors.Join(err, host.CheckAddress("--listen", c.Listen))
}

func (c *peerCmd) Run(ctx context.Context) error {
	return c.serve(ctx, func(*peer.Config) error { return nil })
}

// serve runs the peer, after adjust has seen its configuration.
func (c *peerCmd) serve(ctx context.Context, adjust func(*peer.Config) error) error {
	host.TuneRuntime()
	logger := slog.New(slog.NewTextHandler(stderr, nil))
	root, err := c.Entries.loadRoot(c.Root)
	if err != nil {
		return err
	}
	dir, err := disk.Occupy(c.Data, occupant.Peer)
	if errors.Is(err, disk.ErrLocked) {
		return fmt.Errorf("%w: stop the peer that runs there, or give this one another --data", err)
	} else if err != nil {
		return fmt.Errorf("opening the data folder: %w", err)
	}
	defer dir.Close()
	if retirement.Done(c.Data) {
		logger.Info("this peer has retired. To join again, remove " + filepath.Join(c.Data, retirement.File))
		return nil
	}
	if err = c.run(ctx, root, dir, logger, adjust); !errors.Is(err, peer.ErrDuplicate) {
		return err
	}
	logger.Info("another peer has the same identity, so this one retires under a temporary key")
	return c.run(ctx, root, dir, logger, func(config *peer.Config) (err error) {
		_, config.Key, err = ed25519.GenerateKey(nil)
		return errors.Join(err, adjust(config))
	})
}

// run starts the peer in a folder that is locked, and returns when it has stopped.
func (c *peerCmd) run(ctx context.Context, root *history.Root, dir disk.FS, logger *slog.Logger, adjust func(*peer.Config) error) (err error) {
	network, err := chains.Of(root)
	if err != nil {
		return err
	}
	var web net.Listener
	if c.HTTP != "" {
		if web, err = host.ListenTCP(ctx, "--http", c.HTTP, logger); err != nil {
			return err
		}
		defer web.Close()
	}
	conn, err := host.ListenUDP(ctx, "--listen", c.Listen, logger)
	if err != nil {
		return err
	}
	defer conn.Close()
	config := peer.Config{
		Root: root, Conn: conn, FS: dir, Capacity: int64(c.Capacity), Verifier: network.Holder(), Logger: logger,
		UploadLimit: int64(c.UploadLimit), DownloadLimit: int64(c.DownloadLimit), MaxTransfers: c.MaxTransfers, NoMirrors: !c.Mirrors,
	}
	config.Queue = runqueue.NewGauge().Queue
	bound := conn.LocalAddr().(*net.UDPAddr).AddrPort()
	config.Relisten = func() (transport.Conn, error) { return transport.Listen(bound.String()) }
	config.NewSocket = func() (transport.Conn, error) { return transport.Listen(netip.AddrPortFrom(bound.Addr(), 0).String()) }
	if config.Advertise, err = c.advertised(ctx, bound, logger); err != nil {
		return err
	}
	if c.PortMapping && config.Advertise == nil && !bound.Addr().IsLoopback() {
		config.Forward = &portmap.Mapping{Port: bound.Port(), Addr: bound.Addr().Unmap(), Router: portmap.DefaultRouter, Logger: logger,
			Secret: func() ([]byte, error) { return peer.Secret(dir) }}
	}
	if err := adjust(&config); err != nil {
		return err
	}
	p, err := peer.Start(config)
	switch {
	case errors.Is(err, store.ErrOtherNetwork), errors.Is(err, history.ErrForeign):
		return fmt.Errorf("%s: %w: use that network's root file, or another --data", c.Data, err)
	case errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS):
		return fmt.Errorf("the peer cannot write in its folder %s: %w", c.Data, err)
	case err != nil:
		return err
	}
	logger.Info("started", "id", p.Contact().ID, "listen", conn.LocalAddr(), "data", c.Data, "capacity", c.Capacity)
	if usable := disk.Bytes(p.Stats().Store.Capacity); usable < c.Capacity {
		logger.Warn("the disk has less room than --capacity, in bytes or in inodes, so the peer takes only what fits", "room", usable)
	}
	return errors.Join(attend(ctx, p, dir, web, logger), p.Close())
}

// advertised returns nil without --advertise. It gives a name a moment to resolve, so that a new peer's first key fits its address.
func (c *peerCmd) advertised(ctx context.Context, bound netip.AddrPort, logger *slog.Logger) (func() netip.AddrPort, error) {
	const timeout = 5 * time.Second
	at, err := host.ParseAdvertised(c.Advertise, bound.Port())
	if at == "" {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if !at.Await(ctx, bound.Addr()) {
		logger.Warn("the name in --advertise has no address. Until it has, the peer uses the one that others see", "name", at)
	}
	return func() netip.AddrPort { return at.Addr(bound.Addr()) }, nil
}

// attend monitors a peer until ctx ends or the peer has retired.
func attend(ctx context.Context, p *peer.Peer, dir disk.FS, web net.Listener, logger *slog.Logger) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	tasks, ctx := errgroup.WithContext(ctx)
	m := monitor.New(p.Stats, logger)
	m.Version = version()
	tasks.Go(func() error {
		m.Run(ctx)
		return nil
	})
	if web != nil {
		logger.Info("the dashboard is at http://" + web.Addr().String())
		tasks.Go(func() error { return m.Serve(ctx, web) })
	}
	tasks.Go(func() error {
		defer stop()
		if err := retirement.Await(ctx, dir, retiree{p, logger}); !errors.Is(err, context.Canceled) {
			return err
		}
		return nil
	})
	return tasks.Wait()
}
