package main

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/larchain/tracewell/internal/node/rootfile"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

func init() {
	register("anchor", "Tie an older network's peer IDs to their hosts. Run it once to begin, and again to finish.", &anchorCmd{})
}

type anchorCmd struct {
	Root         string        `required:"" env:"TRACEWELL_ROOT" type:"path" placeholder:"FILE" help:"The root file to change. It is replaced in one step."`
	Join         bootstrapFlag `embed:""`
	PeersPerHost *uint8        `placeholder:"N" help:"The number of peers on one host that are given data. After the first run it can only be raised (default: the root file's number if it has one, or else as many as three quarters of the hosts need)."`
	AnchorBits   uint8         `default:"16" help:"In the first run, the bits of a peer's ID that its host fixes."`
}

func (c *anchorCmd) Validate() error {
	if c.AnchorBits == 0 {
		return errors.New("--anchor-bits must be at least 1")
	}
	return rootfile.Flags{ShardBits: 1, PeersPerHost: c.PeersPerHost, AnchorBits: c.AnchorBits}.Check()
}

func (c *anchorCmd) Run(ctx context.Context) error {
	root, joining, err := c.Join.loadRoots(c.Root)
	if err != nil {
		return err
	}
	hosts, news, err := c.step(root.Hosts, func() (peersByHost, error) { return surveyHosts(ctx, joining) })
	if err != nil {
		return fmt.Errorf("%s is unchanged: %w", c.Root, err)
	}
	if next := *root; hosts != root.Hosts {
		next.Hosts = hosts
		if err := rootfile.Replace(c.Root, root, &next); err != nil {
			return err
		}
	}
	_, err = fmt.Printf("%s %s.\n", c.Root, news)
	return err
}

// step returns the rule that follows one, and what to tell the operator. It surveys the network only if some peers could stop counting.
func (c *anchorCmd) step(old history.HostRule, survey func() (peersByHost, error)) (next history.HostRule, news string, err error) {
	switch asked := c.PeersPerHost; {
	case old.Anchored() && asked != nil && int(*asked) < old.PeersPerHost():
		return old, "", fmt.Errorf("it gives a host %d positions, and peers may have taken them, so --peers-per-host cannot be lowered", old.PeersPerHost())
	case old.Anchored() && asked != nil && int(*asked) > old.PeersPerHost(): // every key still fits
		return old.WithPeersPerHost(int(*asked)), fmt.Sprintf("now allows %d peers to a host. Publish it, and restart the peers, bridges, gateways and node with it", *asked), nil
	case old.Enforced():
		return old, "already counts only anchored peers", nil
	}
	hosts, err := survey()
	switch {
	case err != nil:
		return old, "", err
	case old.Anchored():
		return enforceAnchoring(old, hosts)
	}
	return c.beginAnchoring(old, hosts)
}

// beginAnchoring gives each host the fewest positions that enough hosts need, since each further one helps an attacker.
func (c *anchorCmd) beginAnchoring(old history.HostRule, hosts peersByHost) (history.HostRule, string, error) {
	intact := func(positions int) int {
		return hosts.count(func(peers []transport.Contact) bool { return min(len(peers), old.PeersPerHost()) <= positions })
	}
	least := 1
	for least < old.PeersPerHost() && intact(least) < min(hosts.enough(), len(hosts)) {
		least++
	}
	positions := least
	if c.PeersPerHost != nil {
		positions = int(*c.PeersPerHost)
	} else if old.PeersPerHost() != history.DefaultPeersPerHost {
		positions = old.PeersPerHost()
	}
	if positions < least {
		return old, "", fmt.Errorf("only %d of %d hosts would keep all their peers in use. Pass --peers-per-host %d, or retire the extra peers first", intact(positions), len(hosts), least)
	}
	news := fmt.Sprintf("now tells peers to anchor, %d to a host", positions)
	if over := len(hosts) - intact(positions); over > 0 {
		news += fmt.Sprintf(". Further peers, which %d of %d hosts run, will be given no data", over, len(hosts))
	}
	return old.WithAnchoring(positions, int(c.AnchorBits)).Lenient(), news + ". Publish it, restart the peers with it a few at a time, and run this command again", nil
}

func enforceAnchoring(old history.HostRule, hosts peersByHost) (history.HostRule, string, error) {
	anchored := hosts.count(func(peers []transport.Contact) bool {
		return slices.ContainsFunc(peers, func(p transport.Contact) bool { return old.Fits(uint64(p.ID), p.Addr.Addr()) })
	})
	if anchored < hosts.enough() {
		return old, "", fmt.Errorf("%d of %d hosts have an anchored peer, and it takes three quarters, and at least %d. Restart more peers with this file", anchored, len(hosts), item.Quorum)
	}
	return old.WithAnchoring(old.PeersPerHost(), old.AnchorBits()),
		fmt.Sprintf("now counts only anchored peers, which %d of %d hosts have. Publish it, and restart the peers, bridges, gateways and node with it", anchored, len(hosts)), nil
}

// peersByHost has the live peers of a network.
type peersByHost map[netip.Prefix][]transport.Contact

// enough is how many hosts a change must leave as they are. A block needs a quorum, and a fifth of the hosts may be liars that never comply.
func (hosts peersByHost) enough() int { return max(item.Quorum, (3*len(hosts)+3)/4) }

func (hosts peersByHost) count(is func([]transport.Contact) bool) (n int) {
	for _, peers := range hosts {
		if is(peers) {
			n++
		}
	}
	return n
}

// surveyHosts finds a network's peers, of which there must be one. Tables also name the dead and the invented, so each must answer a ping.
func surveyHosts(ctx context.Context, root *history.Root) (peersByHost, error) {
	const pingsAtOnce = 256
	conn, err := transport.Listen(":0")
	if err != nil {
		return nil, err
	}
	endpoint := transport.New(conn, transport.Config{})
	defer endpoint.Close()
	caller, table, hosts := routing.Native{Caller: endpoint, Network: root.Mark()}, routing.NewTable(0, root.Hosts), peersByHost{}
	table.Survey(ctx, caller, root.Bootstrap, nil)
	var mu sync.Mutex
	var pings errgroup.Group
	pings.SetLimit(pingsAtOnce)
	for _, peer := range table.In(wire.Slice{}) {
		pings.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, routing.PingTimeout)
			defer cancel()
			if _, _, err := routing.AskPing(ctx, caller, peer, wire.Ping{}); err == nil || errors.Is(err, transport.ErrBusy) {
				mu.Lock()
				defer mu.Unlock()
				hosts[table.Host(peer)] = append(hosts[table.Host(peer)], peer)
			}
			return nil
		})
	}
	if err := errors.Join(pings.Wait(), ctx.Err()); err != nil {
		return nil, err
	}
	if len(hosts) == 0 {
		return nil, errors.New("no peer of its network answers: check that the network is up, or name a peer with --bootstrap")
	}
	return hosts, nil
}
