// Command tracewell-follow executes an Ethereum chain, and feeds its bundles to attesters and bridges.
//
// It is apart from tracewell because geth's database would add 10 MB to every peer's memory.
package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"sync"
	"syscall"

	"github.com/alecthomas/kong"
	gethlog "github.com/ethereum/go-ethereum/log"
	"golang.org/x/sync/errgroup"

	"github.com/larchain/tracewell/internal/api/gateway"
	"github.com/larchain/tracewell/internal/base/cmdline"
	"github.com/larchain/tracewell/internal/base/metrics"
	"github.com/larchain/tracewell/internal/base/occupant"
	"github.com/larchain/tracewell/internal/base/release"
	"github.com/larchain/tracewell/internal/ethereum"
	"github.com/larchain/tracewell/internal/ethereum/remote"
	"github.com/larchain/tracewell/internal/node/follower"
	"github.com/larchain/tracewell/internal/node/rootfile"
	"github.com/larchain/tracewell/internal/overlay/host"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/storage/disk"
)

const (
	exitFailed = 1
	exitUsage  = 2
)

type command struct {
	Genesis   string           `required:"" type:"path" placeholder:"FILE" help:"The chain's genesis file, as \"geth dumpgenesis\" prints it."`
	Node      string           `placeholder:"URL" help:"The JSON-RPC of any node of the chain."`
	Depth     *uint64          `placeholder:"N" help:"Take a block as final once N follow it, and not when the node calls it finalized."`
	Import    []string         `type:"path" sep:"none" placeholder:"FILE" help:"Read final blocks from a file of \"geth export\" first. May be repeated."`
	Data      string           `required:"" type:"path" placeholder:"DIR" help:"The follower's own folder."`
	Attesters string           `required:"" type:"path" placeholder:"FILE" help:"The attesters' public keys, one a line."`
	Feed      string           `default:"127.0.0.1:8547" placeholder:"HOST:PORT" help:"Where to serve attesters and bridges. Nothing there can change the chain."`
	HTTP      string           `name:"http" placeholder:"HOST:PORT" help:"Serve /health, /metrics and /status here."`
	Root      rootfile.Flags   `embed:""`
	Version   kong.VersionFlag `help:"Show the version."`
}

func (c *command) Validate() error {
	if c.Node == "" && len(c.Import) == 0 && c.Genesis != "" {
		return errors.New("blocks must come from --node, --import, or both")
	}
	return errors.Join(c.Root.Check(), host.CheckAddress("--feed", c.Feed), host.CheckAddress("--http", cmp.Or(c.HTTP, ":0")))
}

func main() { os.Exit(run()) }

func run() int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop) // a second signal ends the program at once, which its folder survives
	signal.Ignore(syscall.SIGHUP, syscall.SIGPIPE)
	// geth logs the reason before it exits for a failing disk.
	gethlog.SetDefault(gethlog.NewLogger(gethlog.NewTerminalHandlerWithLevel(os.Stderr, gethlog.LevelCrit, false)))
	slog.SetDefault(slog.New(slog.NewTextHandler(os.Stderr, nil)))

	var c command
	parser := kong.Must(&c, kong.Name("tracewell-follow"), kong.Vars{"version": release.Version()},
		kong.Description("Execute an Ethereum chain, and feed its bundles to attesters and bridges."))
	if _, err := cmdline.Parse(parser, os.Args[1:]); err != nil {
		fmt.Fprintf(os.Stderr, "tracewell-follow: %v\nRun \"tracewell-follow --help\" for usage.\n", err)
		return exitUsage
	}
	var ending sync.Mutex // is never unlocked, so that there is one message
	follower.OnFailedWrite(func(err error) {
		if ending.Lock(); errors.Is(err, syscall.ENOSPC) {
			fmt.Fprintf(os.Stderr, "tracewell-follow: the disk that holds %s is full. Make room, and start again\n", c.Data)
		} else {
			fmt.Fprintf(os.Stderr, "tracewell-follow: cannot write in %s: %v. See to the disk and its limits, and start again\n", c.Data, err)
		}
		os.Exit(exitFailed)
	})
	err := c.follow(ctx)
	for errors.Is(err, follower.ErrReopen) {
		err = c.follow(ctx)
	}
	if err != nil {
		fmt.Fprintf(os.Stderr, "tracewell-follow: %v\n", err)
		return exitFailed
	}
	return 0
}

// follow prints the feed's URL once a quorum has signed, and the root file is written.
func (c *command) follow(ctx context.Context) (err error) {
	config, published, err := c.config()
	if err != nil {
		return err
	}
	dir, err := disk.Occupy(c.Data, occupant.Follower)
	if err != nil {
		return err
	}
	defer dir.Close()
	f, err := follower.Open(config)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, f.Close()) }()
	// An old genesis file fits an empty folder, or an old copy. Only a quorum shows that no signed block needs a fork that the file lacks or moves.
	early := published != nil && config.Rules.Extends(published)
	if early {
		published.Ethereum = config.Rules.ForRoot()
	} else if published != nil {
		config.Logger.Warn("the genesis file lacks or changes a setting of the root file, which keeps its rules until a quorum has signed")
	}
	if published != nil { // the attesters may need its new addresses before they sign
		if err := c.Root.Publish(c.Data, *published, nil); err != nil {
			return err
		}
	}
	// Whoever waits for the feed then finds a root file with the new fork.
	listener, err := host.ListenTCP(ctx, "--feed", c.Feed, config.Logger)
	if err != nil {
		return err
	}
	defer listener.Close()
	tasks, ctx := errgroup.WithContext(ctx)
	if c.HTTP != "" {
		web, err := host.ListenTCP(ctx, "--http", c.HTTP, config.Logger)
		if err != nil {
			return err
		}
		tasks.Go(func() error { return metrics.Serve(ctx, web, metrics.Handler(f.Status)) })
	}
	tasks.Go(func() error { return gateway.Serve(ctx, listener, f.Handler()) })
	tasks.Go(func() error { return f.Run(ctx) })
	tasks.Go(func() error {
		c.Root.Keep(ctx, c.Data, config.Logger)
		return nil
	})
	tasks.Go(func() (err error) {
		config.Logger.Info("waiting for a quorum of attesters to check the chain", "url", fmt.Sprint("http://", listener.Addr()))
		if f.AwaitQuorum(ctx) != nil {
			return nil //nolint:nilerr // the follower was told to stop, or another task has the error
		}
		if published == nil {
			published = f.Root(c.Root.ShardBits)
			published.Hosts = c.Root.HostRule(nil)
		}
		if !early {
			published.Ethereum = config.Rules.ForRoot()
			err = c.Root.Publish(c.Data, *published, nil)
		}
		if err == nil {
			fmt.Printf("http://%v\n", listener.Addr())
		}
		return err
	})
	return tasks.Wait()
}

// config reads the files that the flags name. published is nil for a new network.
func (c *command) config() (config follower.Config, published *history.Root, err error) {
	config = follower.Config{Dir: c.Data, Imports: c.Import, Version: release.Version(), Logger: slog.Default()}
	if config.Genesis, config.Rules, err = ethereum.LoadGenesis(c.Genesis); err != nil {
		return config, nil, err
	}
	if c.Node != "" {
		if config.Node, err = remote.New(c.Node, config.Rules, c.Depth); err != nil {
			return config, nil, err
		}
	}
	if config.Attesters, err = rootfile.LoadAttesters(c.Attesters); err != nil {
		return config, nil, err
	}
	if published, err = c.Root.Last(c.Data, config.Attesters); err != nil || published == nil {
		return config, nil, err
	}
	config.Pin, config.Rules = new(published.Anchor()), config.Rules.In(published)
	same := *published
	same.ChainID, same.Ethereum = config.Rules.ChainID(), config.Rules.ForRoot()
	switch {
	case same.Network() != published.Network():
		err = c.Root.OtherNetwork("it has another chain ID or block 0 than " + c.Genesis)
	case !published.HasAttesters(config.Attesters):
		err = c.Root.OtherNetwork("it names other attesters than " + c.Attesters + ", or in another order")
	default:
		err = c.Root.CheckRules(published)
	}
	return config, published, err
}
