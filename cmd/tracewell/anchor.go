package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"

	"github.com/larchain/tracewell/internal/node/rootfile"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/storage/disk"
)

func init() {
	register("anchor", "Tie an older network's peer IDs to their hosts. Run it once to begin, and again to finish.", &anchorCmd{})
}

type anchorCmd struct {
	Root         string        `required:"" env:"TRACEWELL_ROOT" type:"path" placeholder:"FILE" help:"The root file to change. It is replaced in one step."`
	Join         bootstrapFlag `embed:""`
	PeersPerHost *uint8        `placeholder:"N" help:"In the first run, the number of peers on one host that are given data (default: the root file's number if it has one, or else as many as most hosts run)."`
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
	if root.Hosts.Enforced() {
		_, err = fmt.Printf("%s already counts only anchored peers.\n", c.Root)
		return err
	}
	hosts, err := peersByHost(ctx, joining)
	if err != nil {
		return fmt.Errorf("%s is unchanged: %w", c.Root, err)
	}
	var news string
	next := *root
	if root.Hosts.Anchored() {
		anchored := 0
		for _, peers := range hosts {
			if slices.ContainsFunc(peers, func(p transport.Contact) bool { return root.Hosts.Fits(uint64(p.ID), p.Addr.Addr()) }) {
				anchored++
			}
		}
		// A fifth of the hosts may be liars that never anchor.
		if 4*anchored < 3*len(hosts) {
			return fmt.Errorf("%s is unchanged: %d of %d hosts have an anchored peer, and it takes three quarters. Restart more peers with this file", c.Root, anchored, len(hosts))
		}
		next.Hosts = root.Hosts.WithAnchoring(root.Hosts.PeersPerHost(), root.Hosts.AnchorBits())
		news = fmt.Sprintf("now counts only anchored peers, which %d of %d hosts have. Publish it, and restart the peers, bridges, gateways and node with it", anchored, len(hosts))
	} else {
		next.Hosts = root.Hosts.WithAnchoring(c.positions(root.Hosts, hosts), int(c.AnchorBits)).Lenient()
		news = fmt.Sprintf("now tells peers to anchor, %d to a host. Publish it, restart the peers with it a few at a time, and run this command again", next.Hosts.PeersPerHost())
	}
	if err := disk.Publish(c.Root, next.Marshal()); err != nil {
		return err
	}
	_, err = fmt.Printf("%s %s.\n", c.Root, news)
	return err
}

// positions returns how many to give each host. Too few would leave peers' disks unused, and too many help an attacker.
func (c *anchorCmd) positions(old history.HostRule, hosts map[netip.Prefix][]transport.Contact) int {
	switch {
	case c.PeersPerHost != nil:
		return int(*c.PeersPerHost)
	case old.PeersPerHost() != history.DefaultPeersPerHost:
		return old.PeersPerHost()
	}
	bySize := slices.SortedFunc(maps.Values(hosts), func(a, b []transport.Contact) int { return len(a) - len(b) })
	return min(len(bySize[len(bySize)/2]), old.PeersPerHost())
}

// peersByHost surveys a network, which must have a peer.
func peersByHost(ctx context.Context, root *history.Root) (map[netip.Prefix][]transport.Contact, error) {
	conn, err := transport.Listen(":0")
	if err != nil {
		return nil, err
	}
	endpoint := transport.New(conn, transport.Config{})
	defer endpoint.Close()
	table, hosts := routing.NewTable(0, root.Hosts), map[netip.Prefix][]transport.Contact{}
	table.Survey(ctx, routing.Native{Caller: endpoint, Network: root.Mark()}, root.Bootstrap, nil)
	for _, peer := range table.Nearest(0, table.Len()) {
		hosts[table.Host(peer)] = append(hosts[table.Host(peer)], peer)
	}
	if len(hosts) == 0 {
		return nil, errors.New("no peer of its network answers: check that the network is up, or name a peer with --bootstrap")
	}
	return hosts, ctx.Err()
}
