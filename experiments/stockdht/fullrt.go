package main

import (
	"context"
	"sync/atomic"
	"time"

	dht "github.com/libp2p/go-libp2p-kad-dht"
	"github.com/libp2p/go-libp2p-kad-dht/crawler"
	"github.com/libp2p/go-libp2p-kad-dht/fullrt"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/peerstore"

	"github.com/larchain/tracewell/internal/proof/item"
)

// newFullRT gives a node the DHT's own full-table client, whose crawl is free and finds every server.
// Its settings are in its favour: it asks only the holders, and gives none of them up early.
func (o *overlay) newFullRT(n *node) *fullrt.FullRT {
	crawl := &freeCrawl{Host: n.Host, servers: o.servers}
	client := must(fullrt.NewFullRT(crawl, prefix,
		fullrt.DHTOption(append(n.options, dht.BucketSize(item.Copies))...), fullrt.WithCrawler(crawl),
		fullrt.WithSuccessWaitFraction(1), fullrt.WithTimeoutPerOperation(timeout),
		fullrt.WithIPDiversityFilterLimit(0), // all servers lie in one /16
	))
	for !client.Ready() {
		time.Sleep(time.Millisecond)
	}
	return client
}

// A freeCrawl is a crawler that sends nothing. The client keeps only peers that it is
// connected to as they are found, so it is also a host that claims so during the crawl.
type freeCrawl struct {
	host.Host
	servers  []*node
	crawling atomic.Bool
}

func (c *freeCrawl) Run(_ context.Context, _ []*peer.AddrInfo, found crawler.HandleQueryResult, _ crawler.HandleQueryFail) {
	c.crawling.Store(true)
	defer c.crawling.Store(false)
	for _, s := range c.servers {
		c.Peerstore().AddAddrs(s.addr.ID, s.addr.Addrs, peerstore.PermanentAddrTTL)
		found(s.addr.ID, nil)
	}
}

func (c *freeCrawl) Network() network.Network {
	if c.crawling.Load() {
		return connectedToAll{c.Host.Network()}
	}
	return c.Host.Network()
}

type connectedToAll struct{ network.Network }

func (connectedToAll) ConnsToPeer(id peer.ID) []network.Conn { return []network.Conn{connTo{id: id}} }

type connTo struct {
	network.Conn
	id peer.ID
}

func (c connTo) RemotePeer() peer.ID { return c.id }
