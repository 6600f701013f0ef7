package drills

import (
	"context"
	"fmt"
	"net/http"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchain/tracewell/test/system/drive"
	"github.com/larchain/tracewell/test/system/machine"
	"github.com/larchain/tracewell/test/system/record"
)

// A question is one request about a stored block, as a gateway takes it and as "tracewell trace" does.
type question struct {
	call   drive.Call
	target string
	block  uint64
}

// learn adds questions for each block, whole and by three hashes, and records the archive's answers.
func (n *network) learn(ctx context.Context, from, to uint64) error {
	tracer := drive.Tracer("callTracer")
	for number := from; number <= to; number++ {
		block, err := archive.Block(ctx, number)
		if err != nil {
			return err
		}
		questions := []question{{drive.NewCall("debug_traceBlockByNumber", drive.Hex(number), tracer), fmt.Sprint(number), number}}
		for _, i := range n.random.Perm(len(block.Transactions))[:min(len(block.Transactions), 3)] {
			questions = append(questions, question{drive.NewCall("debug_traceTransaction", block.Transactions[i], tracer), block.Transactions[i], number})
		}
		if err := n.add(ctx, questions...); err != nil {
			return err
		}
	}
	return nil
}

// add adds questions, and records the archive's answers.
func (n *network) add(ctx context.Context, questions ...question) error {
	for _, q := range questions {
		digest, err := archive.Reference(ctx, q.call)
		if err != nil {
			return err
		}
		n.Log.Add(record.Event{Reference: &record.Reference{Call: string(q.call), Digest: digest}})
	}
	n.stored = append(n.stored, questions...)
	return nil
}

// clientHost gives a view of the network whose clients send from an address of their own.
func (n *network) clientHost(i int) (*network, error) {
	return n.as(machine.UserOf(i)), machine.UserOf(i).SendFrom(n.clientAddr(i))
}

func (n *network) clientAddr(i int) netip.Addr { return n.Settings.Loopback(50, i) }

// A client puts a question, and records what came of it.
type client func(context.Context, question)

func (n *network) recorded(via string, limit time.Duration, send func(context.Context, question) record.Outcome) client {
	return func(ctx context.Context, q question) {
		from := time.Now()
		outcome := send(ctx, q)
		n.Log.Add(record.Event{From: from, Request: &record.Request{
			Outcome: outcome, Call: string(q.call), Via: via, Limit: limit, Block: q.block, Stored: true,
		}})
	}
}

// gateway starts a gateway that knows only the root file.
func (n *network) gateway(ctx context.Context, port int) (client, error) {
	name, node := fmt.Sprint("gateway-", port), drive.Node(fmt.Sprint("http://127.0.0.1:", port))
	if _, err := n.start(name, "gateway --root root.json --state %s --listen 127.0.0.1:%d", name, port); err != nil {
		return nil, err
	}
	return n.recorded(name, drive.RefusalLimit, func(ctx context.Context, q question) record.Outcome { return node.Ask(ctx, q.call) }),
		drive.Await(ctx, timeout, func() error {
			_, _, err := drive.HTTP(ctx, http.MethodGet, string(node), "")
			return err
		})
}

// command asks by "tracewell trace", with the named state folder, or with a new one each time.
func (n *network) command(state string) client {
	const timeout, startAndExit = 10 * time.Second, time.Second
	return n.recorded(fmt.Sprintf("trace with state %q", state), timeout+startAndExit, func(ctx context.Context, q question) record.Outcome {
		dir := state
		if dir == "" {
			dir = fmt.Sprint("new/", time.Now().UnixNano())
		}
		return n.run(ctx, "trace --json --root root.json --state %s %s", dir, q.target).Outcome()
	})
}

// offerLoad sends 20 requests a second until stop, whether or not earlier ones have returned. Half go to
// gateways, a quarter to commands that remember the network, and a quarter to new ones.
func (n *network) offerLoad(ctx context.Context) (stop func(), err error) {
	clients := []client{n.command(fmt.Sprint("shared-", n.side)), n.command("")}
	for _, port := range []int{8601, 8602} {
		gateway, err := n.gateway(ctx, port+10*n.side)
		if err != nil {
			return nil, err
		}
		clients = append(clients, gateway)
	}
	stored, order := n.stored, n.random.Perm(len(n.stored))
	sending, cancel := context.WithCancel(ctx)
	var wg sync.WaitGroup
	wg.Go(func() {
		for i := 0; drive.Sleep(sending, 50*time.Millisecond); i++ {
			wg.Go(func() { clients[(i+i/len(order))%len(clients)](ctx, stored[order[i%len(order)]]) })
		}
	})
	return func() {
		cancel()
		wg.Wait()
	}, nil
}

// sweep has a new gateway trace all that is stored.
func (n *network) sweep(ctx context.Context, port int) error {
	ask, err := n.gateway(ctx, port)
	if err != nil {
		return err
	}
	var g errgroup.Group
	g.SetLimit(4)
	for _, q := range n.stored {
		g.Go(func() error {
			ask(ctx, q)
			return nil
		})
	}
	return g.Wait()
}
