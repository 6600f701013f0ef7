package devnet

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/base/progress"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/peer/monitor"
	"github.com/larchain/tracewell/internal/proof/item"
)

// joinLimit is how long the peers may go without finding more of each other
// before the devnet goes on anyway: those that misroute may never let them finish.
const joinLimit = 15 * time.Second

func peerName(i int) string { return fmt.Sprintf("peer-%03d", i) }

func (n *Net) behaviours(l layout) []workload.Behaviour {
	return n.config.Dishonest.Assign(len(l.Peers), rand.New(rand.NewPCG(l.Seed, 0)))
}

func (n *Net) startPeers(ctx context.Context, l layout) error {
	bar := progress.Start(n.config.Progress, "Joining peers", int64(len(l.Peers)))
	defer bar.Stop()
	behaviours := n.behaviours(l)
	// A bridge counts no liar's receipt, so with too few others they have to be honest while the blocks are stored.
	liars := slices.DeleteFunc(slices.Clone(behaviours), func(b workload.Behaviour) bool { return b == workload.Honest })
	liarsWait, first := len(behaviours)-len(liars) < item.Quorum, len(n.children)
	for i, addr := range l.Peers {
		if err := n.startPeer(peerName(i), Peer{Addr: addr, Behaviour: behaviours[i]}, liarsWait); err != nil {
			return err
		}
		if err := ctx.Err(); err != nil {
			return err
		}
	}
	// A peer has joined when it knows nearly all of the others, and so which
	// shards are its own.
	enough := len(l.Peers) - 1 - len(l.Peers)/50
	known := make([]int, len(l.Peers))
	var still stall
	return await(ctx, func() (bool, error) {
		var joined, started, sum int
		for i := range n.Peers {
			p := &n.Peers[i]
			if known[i] < enough {
				if status, err := monitor.Fetch(ctx, p.HTTP); err == nil {
					p.ID, known[i] = status.ID, status.Peers
				}
			}
			if sum += known[i]; known[i] >= enough {
				joined++
			}
			if p.ID != 0 {
				started++
			}
		}
		bar.Set(int64(joined))
		idle := still.observe(int64(sum + started))
		// The last hundredth may be slow, and the bridge can do without them.
		return started == len(n.Peers) && (joined >= started-started/100 || idle > joinLimit), nil
	}, n.children[first:]...)
}

func (n *Net) startPeer(name string, p Peer, liarsWait bool) error {
	web, err := n.ports.next()
	if err != nil {
		return err
	}
	p.Dir, p.HTTP = n.path("peers", name), "http://"+web.String()
	p.Command = []string{n.config.Program, "peer"}
	if p.Behaviour != workload.Honest {
		p.Command = []string{n.config.Program, "lab", "dishonest-peer", "--as", string(p.Behaviour), "--accomplices", n.path(ManifestFile)}
		if liarsWait {
			p.Command = append(p.Command, "--honest-at-first")
		}
	}
	p.Command = append(p.Command, "--root", n.Root, "--data", p.Dir,
		"--capacity", fmt.Sprint(int64(n.config.Capacity)), "--listen", p.Addr.String(), "--http", web.String())
	c, err := n.spawn(name, nil, p.Command[1:]...)
	if err != nil {
		return err
	}
	p.PID = c.Pid()
	n.Peers = append(n.Peers, p)
	return nil
}
