//go:build unix

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/larchain/tracewell/internal/lab/devnet"
	"github.com/larchain/tracewell/internal/lab/proc"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk"
)

func init() { register("devnet", "Run a whole network on this machine.", &devnetCmd{}) }

type devnetCmd struct {
	Dir           string        `type:"path" placeholder:"DIR" help:"Keep everything here, and carry on from an earlier run. Without it, a temporary folder is used and removed."`
	Peers         int           `default:"24" help:"Number of peers."`
	Blocks        uint64        `default:"1000" help:"Blocks of a Larchain to store before the network is ready."`
	Seed          uint64        `default:"1" help:"Seed of the chain."`
	BlockInterval time.Duration `default:"1s" help:"Time between new blocks; 0 stops the chain's growth."`
	Capacity      disk.Bytes    `default:"5GB" help:"Disk that each peer offers."`
	Dishonest     shares        `placeholder:"junk=0.1,stall=0.1" help:"Shares of peers that misbehave: junk, stall, drip, deny, misroute, forget."`
	Once          bool          `help:"End after showing one verified trace."`
	Ethereum      ethereumFlags `embed:""`
}

func (c *devnetCmd) Validate() error {
	switch {
	case c.Peers < item.Quorum || c.Peers > devnet.MaxPeers:
		return fmt.Errorf("--peers must be from %d, the receipts that a block needs, to %d", item.Quorum, devnet.MaxPeers)
	case c.Blocks == 0:
		return errors.New("--blocks must be at least 1")
	case c.BlockInterval < 0:
		return errors.New("--block-interval cannot be negative")
	}
	return c.Ethereum.check()
}

// follow has a devnet follow the flags' Ethereum chain, if they name one.
func (c *devnetCmd) follow(ctx context.Context, config *devnet.Config) error {
	_, node, err := c.Ethereum.open()
	if node == nil || err != nil {
		return err
	}
	config.Ethereum = &devnet.Ethereum{Genesis: c.Ethereum.Genesis, Node: node.URL(), Depth: c.Ethereum.Depth}
	if config.Blocks, err = node.FinalToSign(ctx); err == nil && config.Blocks == 0 {
		err = errors.New(`the node has no final block after block 0. "geth --dev" finalizes only every 32nd: send it a transaction, and give --depth 0`)
	}
	return err
}

// shares is a flag such as "junk=0.1,stall=0.1".
type shares workload.Shares

func (s *shares) UnmarshalText(text []byte) error {
	*s = shares{}
	for field := range strings.SplitSeq(string(text), ",") {
		if strings.TrimSpace(field) == "" {
			continue
		}
		name, number, _ := strings.Cut(field, "=")
		behaviour, err := workload.ParseBehaviour(strings.TrimSpace(name))
		if err != nil {
			return err
		}
		if (*s)[behaviour], err = strconv.ParseFloat(strings.TrimSpace(number), 64); err != nil {
			return fmt.Errorf("%q needs a share from 0 to 1, such as %s=0.1", field, behaviour)
		}
	}
	return workload.Shares(*s).Validate()
}

func (c *devnetCmd) Run(ctx context.Context) (err error) {
	// A closed terminal or pipe must not leave gigabytes in a temporary folder.
	hangups := []os.Signal{syscall.SIGPIPE}
	if !signal.Ignored(syscall.SIGHUP) { // as under nohup
		hangups = append(hangups, syscall.SIGHUP)
	}
	ctx, stop := signal.NotifyContext(ctx, hangups...)
	defer stop()
	config := devnet.Config{
		Peers: c.Peers, Blocks: c.Blocks, Seed: c.Seed, BlockInterval: c.BlockInterval, Capacity: c.Capacity, Dishonest: workload.Shares(c.Dishonest), Progress: os.Stderr,
	}
	if err := c.follow(ctx, &config); err != nil {
		return err
	}
	if c.Dir == "" {
		if c.Dir, err = os.MkdirTemp("", "tracewell-devnet-"); err != nil {
			return err
		}
		defer func() {
			// After a failure, the logs are needed.
			if err == nil || ctx.Err() != nil {
				os.RemoveAll(c.Dir)
			}
		}()
	}
	program, err := os.Executable()
	if err != nil {
		return err
	}
	config.Program, config.Dir = program, c.Dir
	net, err := devnet.Start(ctx, config)
	if err != nil {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		return err
	}
	defer net.Close()

	sample := cmp.Or(net.SampleTx, fmt.Sprint(config.Blocks)) // an Ethereum chain may have only empty blocks
	fmt.Fprintf(os.Stderr, "\n$ tracewell trace --root %s %s\n", net.Root, sample)
	err = showTrace(program, net.Root, filepath.Join(c.Dir, "client"), sample)
	if c.Once {
		return err
	}
	// Whoever reads the manifest may be disturbing the network already.
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
	}
	fmt.Fprintf(os.Stderr, `
The devnet runs until you press Ctrl-C.
  gateway (JSON-RPC and web page)  %s
  archive node                     %s
  a peer's dashboard               %s
  all of it, for scripts           %s
`, net.RPC, net.ArchiveRPC, net.Peers[0].HTTP, filepath.Join(filepath.Dir(net.Root), devnet.ManifestFile))
	<-ctx.Done()
	return nil
}

// showTrace traces as a user would, in a process that has only the root file.
func showTrace(program, root, state, tx string) error {
	if err := os.RemoveAll(state); err != nil {
		return err
	}
	cmd := exec.Command(program, "trace", "--root", root, "--state", state, tx)
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	p, err := proc.Start(cmd)
	if err == nil {
		err = p.Wait()
	}
	if err != nil {
		return fmt.Errorf("tracing the sample transaction: %w", err)
	}
	return nil
}
