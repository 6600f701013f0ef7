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
	"github.com/larchain/tracewell/internal/peer/retirement"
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
	known := map[int]int{} // by PID
	var still stall
	return await(ctx, func() (bool, error) {
		if err := n.dropRetired(first); err != nil {
			return false, err
		}
		// A peer has joined when it knows nearly all of the others, and so which
		// shards are its own.
		enough := len(n.Peers) - 1 - len(n.Peers)/50
		var joined, started, sum int
		for i := range n.Peers {
			p := &n.Peers[i]
			if known[p.PID] < enough {
				if status, err := monitor.Fetch(ctx, p.HTTP); err == nil {
					p.ID, known[p.PID] = status.ID, status.Peers
				}
			}
			if sum += known[p.PID]; known[p.PID] >= enough {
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
	})
}

// dropRetired forgets the peers that have ended because they have retired, and fails if any other has. They are the children from first on.
func (n *Net) dropRetired(first int) error {
	for i, p := range slices.Backward(n.Peers) {
		if err := n.children[first+i].ended(); err != nil {
			if !retirement.Done(p.Dir) {
				return err
			}
			n.Peers, n.children = slices.Delete(n.Peers, i, i+1), slices.Delete(n.children, first+i, first+i+1)
		}
	}
	return nil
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
