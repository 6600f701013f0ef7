// Package drills puts a network through one kind of trouble each, such as an upgrade, an overload, or deaths
// that leave a last copy.
package drills

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/larchain/tracewell/test/system/drive"
	"github.com/larchain/tracewell/test/system/folder"
	"github.com/larchain/tracewell/test/system/machine"
	"github.com/larchain/tracewell/test/system/plan"
)

const (
	archive = drive.Node("http://127.0.0.1:8546")
	// timeout bounds the steps that only set a drill up.
	timeout     = 5 * time.Minute
	minCapacity = "--capacity 4.37MB"
	shardBits   = 8
)

// A network is an archive, peers and their clients. Its files are in the working directory.
type network struct {
	drive.Setup
	random   *rand.Rand
	peers    []*peer // those that run
	designed []*peer // and those that have ended, or will join
	archive  *machine.Process
	chain    string // the archive's command line
	stored   []question
	side     int // of a partition, whose clients these are
}

type peer struct {
	name, http string
	addr       netip.AddrPort
	behaviour  plan.Behaviour
	flags      string
	user       machine.User
	hidden     bool // behind a router
	process    *machine.Process
}

// serves reports whether a copy on the peer's disk is one that clients can get.
func (p *peer) serves() bool {
	return !p.hidden && (p.behaviour == plan.Honest || p.behaviour == plan.Misroute)
}

// create starts an archive and peers, of which some, drawn at random, have the given behaviours.
func create(ctx context.Context, c drive.Setup, blocks, peers int, liars ...plan.Behaviour) (*network, error) {
	n := design(c, blocks, peers, liars...)
	return n, n.launch(ctx)
}

// design is create, but starts nothing.
func design(c drive.Setup, blocks, peers int, liars ...plan.Behaviour) *network {
	const maxBootstrap = 16
	n := &network{Setup: c, random: rand.New(rand.NewPCG(c.Seed, 0))}
	var bootstrap []string
	for i, rank := range n.random.Perm(peers) {
		p := &peer{
			name: fmt.Sprint("peer-", i), http: fmt.Sprint("127.0.0.1:", 9000+i), behaviour: plan.Honest,
			addr: netip.AddrPortFrom(c.Settings.Loopback(49, i), c.Settings.PeerPort(i)),
		}
		if rank < len(liars) {
			p.behaviour = liars[rank]
		}
		n.peers, bootstrap = append(n.peers, p), append(bootstrap, p.addr.String())
	}
	n.designed = slices.Clone(n.peers)
	n.chain = fmt.Sprintf("larchain node --seed %d --blocks %d --block-interval 0 %s --bootstrap %s",
		c.Seed, blocks, strings.Join(c.Settings.ArchiveFlags(shardBits), " "), strings.Join(bootstrap[:min(peers, maxBootstrap)], ","))
	return n
}

func (n *network) launch(ctx context.Context) error {
	if err := os.Chdir(n.Work); err != nil {
		return err
	}
	for i, p := range n.peers {
		if !n.Settings.Public {
			break
		}
		// A peer that listens on every address needs a route to send from its own.
		const firstHost = 1000 // past the clients'
		p.user = machine.UserOf(firstHost + i)
		if err := p.user.SendFrom(p.addr.Addr()); err != nil {
			return err
		}
	}
	if err := n.startArchive(ctx, ""); err != nil {
		return err
	}
	if err := n.startPeers(ctx, 0); err != nil {
		return err
	}
	return n.awaitPeers(ctx, "joining", "serving") // They serve once a bridge has brought the history.
}

// start runs a command line, with its output in the named log.
func (n *network) start(log, format string, args ...any) (*machine.Process, error) {
	return n.Program.Start(filepath.Join(n.Out, filepath.Base(log)+".log"), strings.Fields(fmt.Sprintf(format, args...))...)
}

func (n *network) run(ctx context.Context, format string, args ...any) drive.Result {
	return n.Program.Run(ctx, strings.Fields(fmt.Sprintf(format, args...))...)
}

func (n *network) startArchive(ctx context.Context, flags string) (err error) {
	if n.archive, err = n.start("archive", "%s --root-out root.json %s", n.chain, flags); err != nil {
		return err
	}
	return drive.Await(ctx, timeout, func() error {
		_, err := archive.Block(ctx, 1)
		_, unwritten := os.Stat("root.json") // the node answers first
		return errors.Join(err, unwritten)
	})
}

// startPeers starts all peers in random order, with a gap before each.
func (n *network) startPeers(ctx context.Context, gap time.Duration) error {
	for _, i := range n.random.Perm(len(n.peers)) {
		drive.Sleep(ctx, gap)
		if err := n.startPeer(n.peers[i]); err != nil {
			return err
		}
	}
	return nil
}

func (n *network) startPeer(p *peer) (err error) {
	command := "peer"
	if p.behaviour != plan.Honest {
		command = "lab dishonest-peer --accomplices devnet.json --as " + string(p.behaviour)
	}
	p.process, err = n.as(p.user).start(p.name, "%s --root root.json --data %s --listen %s --http %s %s", command, p.name, n.Settings.Listen(p.addr, p.behaviour), p.http, p.flags)
	return err
}

// as gives a view of the network whose commands run as a user.
func (n *network) as(user machine.User) *network {
	view := *n
	view.Program.User = user
	return &view
}

// honest draws the honest peers in random order.
func (n *network) honest() []*peer {
	honest := slices.DeleteFunc(slices.Clone(n.peers), func(p *peer) bool { return p.behaviour != plan.Honest })
	n.random.Shuffle(len(honest), func(i, j int) { honest[i], honest[j] = honest[j], honest[i] })
	return honest
}

// await returns the peer's ID once it is in one of the states.
func (p *peer) await(ctx context.Context, states ...string) (id string, err error) {
	var status struct{ ID, State string }
	err = drive.Await(ctx, timeout, func() error {
		if err := drive.Get(ctx, "http://"+p.http+"/status", &status); err != nil || slices.Contains(states, status.State) {
			return err
		}
		return fmt.Errorf("%s is %s", p.name, status.State)
	})
	return status.ID, err
}

// awaitPeers returns when each is in one of the states, and tells the liars of each other.
func (n *network) awaitPeers(ctx context.Context, states ...string) error {
	var liars []map[string]string
	for _, p := range n.peers {
		id, err := p.await(ctx, states...)
		if err != nil {
			return err
		}
		if p.behaviour != plan.Honest {
			liars = append(liars, map[string]string{"id": id, "addr": p.addr.String(), "behaviour": string(p.behaviour)})
		}
	}
	manifest, _ := json.Marshal(map[string]any{"peers": liars})
	return os.WriteFile("devnet.json", manifest, 0o644)
}

func (n *network) startBridge(dir, flags string) (*machine.Process, error) {
	return n.start(dir, "bridge --root root.json --data %s --listen 127.0.0.1:%d --source %s %s", dir, machine.BridgePort, archive, flags)
}

// load has a bridge settle some blocks and exit, and notes the archive's answers about them.
func (n *network) load(ctx context.Context, from, to uint64) error {
	bridge, err := n.startBridge("bridge", fmt.Sprintf("--from %d --to %d", from, to))
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return errors.Join(n.learn(ctx, from, to), bridge.Wait(ctx), n.awaitPeers(ctx, "serving"))
}

// awaitStored waits until the bridge with a folder counts a block that passes a test as stored.
func awaitStored(ctx context.Context, dir string, wanted func(block uint64) bool) error {
	return drive.Await(ctx, timeout, func() error {
		progress, err := folder.ReadProgress(dir)
		if err == nil && !slices.ContainsFunc(progress.Stored, wanted) {
			err = fmt.Errorf("%s has stored %d blocks, but not the one awaited", dir, len(progress.Stored))
		}
		return err
	})
}

// expect records a probe that holds, or else has the given problem.
func (n *network) expect(name string, holds bool, got any) {
	if holds {
		n.Log.Probe(name, nil)
	} else {
		n.Log.Probe(name, fmt.Errorf("got %v", got))
	}
}
