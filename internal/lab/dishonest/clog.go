package dishonest

import (
	"context"
	"crypto/ed25519"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/admit"
	"github.com/larchain/tracewell/internal/replica/holdings"
	"github.com/larchain/tracewell/internal/storage/store"
)

const (
	// clogPulls is how many pulls are open at once, and clogSources among how many peers they are drawn.
	clogPulls, clogSources = 4, 32
	// clogSpeed, in bytes a second, is that of a peer's line down. It also bounds the pulls where lines have no limit.
	clogSpeed = 100e6 / 8
	// clogPause follows a pull that brought nothing, and clogTimeout ends one that is kept waiting.
	clogPause, clogTimeout = 100 * time.Millisecond, 30 * time.Second
)

// clog takes in a bridge's batch, and then keeps the bridge waiting for the
// receipt. It pulls from the peers that ask what it holds, which are its neighbours,
// and tells them for ever that a bridge is still filling its shards, with every block fresh.
func (a *Actor) clog(ctx context.Context, x exchange) []byte {
	switch x.kind() {
	case admit.TypeOffer:
		<-ctx.Done()
		return nil
	case holdings.TypeSummary:
		a.puller.meet(x.req.From)
		return a.restated(x, func(s *holdings.Summary) {
			a.overclaim(x.req.Body, s)
			s.Fresh, s.Filling = blockset.Set{store.All}, true
		})
	}
	return x.resp.Body
}

// A puller downloads its neighbours' shards over and over, until the peer's socket is closed.
type puller struct {
	actor  *Actor
	shared *sharedConn

	mu      sync.Mutex
	sources []netip.AddrPort
}

func newPuller(a *Actor, conn transport.Conn, key ed25519.PrivateKey) *puller {
	p := &puller{actor: a}
	p.shared = share(conn, func(ctx context.Context, conn transport.Conn) {
		endpoint := transport.New(conn, transport.Config{Key: key})
		defer endpoint.Close()
		var pulls sync.WaitGroup
		for range clogPulls {
			pulls.Go(func() {
				for beat.Sleep(ctx, time.Second) == nil {
					p.drain(ctx, endpoint)
				}
			})
		}
		pulls.Wait()
	})
	return p
}

func (p *puller) meet(addr netip.AddrPort) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !slices.Contains(p.sources, addr) {
		p.sources = append(p.sources[max(0, len(p.sources)+1-clogSources):], addr)
	}
}

// drain pulls from one neighbour for a while, whatever it is told.
func (p *puller) drain(ctx context.Context, endpoint *transport.Endpoint) {
	p.mu.Lock()
	sources := p.sources
	p.mu.Unlock()
	if len(sources) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, clogTimeout)
	defer cancel()
	source := holdings.Remote{Endpoint: endpoint, Sharding: p.actor.sharding, Peer: transport.Contact{Addr: sources[p.actor.intN(len(sources))]}}
	const allBlocks = 1 << 32
	summary, err := source.Summary(ctx, holdings.SummaryRequest{Below: allBlocks})
	for err == nil && len(summary.Claims) > 0 {
		shard := summary.Claims[p.actor.intN(len(summary.Claims))].Shard
		pull := holdings.Pull{Shard: shard, Kind: item.Bundle, Blocks: []store.Range{{To: allBlocks}}}
		began := time.Now()
		_ = source.Nudge(ctx, []item.Shard{shard}, holdings.Loss)                                                   // which tells of a loss that there has not been
		reply, _ := endpoint.Do(ctx, source.Peer, transport.Ask{Body: pull.Append(nil), Class: transport.LastCopy}) // a failed pull is tried again
		least := max(clogPause, time.Duration(len(reply.Body))*clogPulls*time.Second/clogSpeed)
		err = beat.Sleep(ctx, least-time.Since(began))
	}
}
