package peer

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"net/netip"
	"sync"
	"sync/atomic"

	"github.com/larchain/tracewell/internal/overlay/addressbook"
	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/overlay/logsync"
	"github.com/larchain/tracewell/internal/overlay/membership"
	"github.com/larchain/tracewell/internal/overlay/pointer"
	"github.com/larchain/tracewell/internal/overlay/reach"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/admit"
	"github.com/larchain/tracewell/internal/replica/census"
	"github.com/larchain/tracewell/internal/replica/holdings"
	"github.com/larchain/tracewell/internal/replica/repair"
	"github.com/larchain/tracewell/internal/replica/serve"
)

// A session is a peer's time under one key: its socket, its table and its services. The folder outlasts it.
type session struct {
	*Peer
	key     ed25519.PrivateKey
	contact transport.Contact

	table    *routing.Table
	endpoint *transport.Endpoint
	member   *membership.Member
	fetcher  *fetch.Fetcher
	reads    *serve.Server
	service  *repair.Service
	// twin is where another peer runs with the same identity, if one does.
	twin atomic.Pointer[netip.AddrPort]
	// earlier is the traffic of the sessions before this one.
	earlier transport.Stats

	tasks sync.WaitGroup
	// end stops the session, and closes its socket. It may be called again.
	end func() error
}

// begin starts a session under cfg.Key, on cfg.Conn.
func (p *Peer) begin(cfg Config, found reach.Finding) {
	id := routing.IDOf(cfg.Key)
	s := &session{Peer: p, key: cfg.Key, contact: transport.Contact{ID: id, Addr: cmp.Or(p.advertised(), p.bound)}, table: routing.NewTable(id, cfg.Root.Hosts)}
	if last := p.now(); last != nil {
		s.earlier = last.traffic()
	}
	s.table.MergeEntries(wire.Slice{}, cfg.Known)
	s.run(cfg, found)
	p.current.Store(s)
}

// run makes the services, lets requests in, and starts the upkeep.
func (s *session) run(cfg Config, found reach.Finding) {
	// The services need the endpoint, which takes requests as soon as it exists.
	var handler atomic.Pointer[transport.Handler]
	s.endpoint = transport.New(cfg.Conn, transport.Config{
		OnSend:        s.sent.Record,
		Key:           cfg.Key,
		UploadLimit:   int(cfg.UploadLimit),
		LineSpeed:     cfg.Measured.Uplink.Bytes(),
		DownloadLimit: int(cfg.DownloadLimit),
		MaxTransfers:  cfg.MaxTransfers,
		Handler: transport.HandlerFunc(func(ctx context.Context, req transport.Request) transport.Response {
			if h := handler.Load(); h != nil {
				s.member.CalledBy(req.From)
				return (*h).Serve(ctx, req)
			}
			return transport.Response{}
		}),
	})
	var mappedPort func() uint16
	if cfg.Forward != nil {
		mappedPort = cfg.Forward.Outside
	}
	s.member = membership.New(membership.Config{
		Config: reach.Config{
			Table:         s.table,
			Bootstrap:     cfg.Root.Bootstrap,
			Known:         addressbook.Load(s.folder),
			Sent:          s.sent,
			Local:         localAddrs(s.bound.Addr()),
			Port:          s.bound.Port(),
			Advertise:     s.advertised,
			MappedPort:    mappedPort,
			NewSocket:     cfg.NewSocket,
			FilteredUntil: s.checkAt,
			Finding:       found,
		},
		Network: cfg.Root.Mark(),
		Place:   cfg.Measured.Place,
		Uplink:  s.endpoint.LineSpeed,
		Status:  func() []byte { return s.service.Status() },
	})
	s.fetcher = fetch.New(fetch.Config{Root: cfg.Root, Endpoint: s.endpoint, Verifier: cfg.Verifier, Table: s.table, Log: s.log, Large: fetch.NewLarge()})
	syncer := logsync.New(logsync.Config{Log: s.log, Table: s.table, RecoverHashes: heldItems{s.store, cfg.Verifier}.recoverHashes, Fetch: s.fetchEpoch, Logger: s.logger})
	repairer := repair.New(repair.Config{
		Self: s.contact, Sharding: s.sharding, Store: s.store, Log: s.log, Table: s.table,
		Member: s.member, Endpoint: s.endpoint, Verifier: cfg.Verifier, Fetcher: s.fetcher, HeardOfLog: syncer.Heard,
		Folder: s.folder, NoMirrors: cfg.NoMirrors, Queue: cfg.Queue, Logger: s.logger,
	})
	s.service = repairer.Service()
	keeper := pointer.NewKeeper(s.sharding, cfg.Root.Hosts)
	indexer, _ := cfg.Verifier.(item.Indexer)
	oracle, _ := cfg.Verifier.(item.Oracle)
	s.reads = serve.New(serve.Config{
		Root: cfg.Root, Log: s.log, View: s.store.View, Outline: s.store.Outline,
		Table: s.table, Fetcher: s.fetcher, Keeper: keeper, Self: s.member.Hint, Load: s.endpoint.Load,
		Endpoint: s.endpoint, Indexer: indexer, Oracle: oracle, CaughtUp: s.member.CaughtUp,
	})
	writes := admit.New(admit.Config{
		Root: cfg.Root, Key: cfg.Key, Log: s.log, Verifier: cfg.Verifier, Store: s.service,
		Table: s.table, Takes: s.service.Takes, Keeps: s.service.Keeps, Large: s.fetcher.Large(), Logger: s.logger,
	})
	writes.Attach(s.endpoint)

	mux := &wire.Mux{}
	mux.Handle(s.member, membership.Types...)
	mux.Handle(s.reads, serve.Types...)
	fresh := census.NewFreshness(s.log)
	vitals := census.NewReporter(s.log, s.folder, fresh, s.service.Room, s.member.Visited)
	mux.Handle(vitals, census.TypeVitals)
	mux.Handle(keeper, pointer.Types...)
	mux.Handle(syncer, logsync.Types...)
	mux.Handle(s.ifReachable(notingBridges(fresh, writes)), admit.Types...)
	mux.Handle(s.service, repair.Types...)
	mux.Handle(repairer, holdings.TypeAppeal)
	mux.Handle(holdings.NewServer(s.store, s.log, s.endpoint, s.service), holdings.Types...)
	h := repairer.Guard(mux)
	if cfg.Wrap != nil {
		h = cfg.Wrap(h)
	}
	handler.Store(&h)

	ctx, stop := context.WithCancel(context.Background())
	s.end = sync.OnceValue(func() error {
		stop()
		err := s.endpoint.Close()
		s.tasks.Wait()
		s.reads.Close()
		s.fetcher.Close()
		return err
	})
	s.tasks.Go(func() { s.noteReach(ctx) })
	s.tasks.Go(func() { s.member.Run(ctx, s.endpoint) })
	s.tasks.Go(func() { syncer.Run(ctx, s.endpoint) })
	s.tasks.Go(func() { repairer.Run(ctx) })
	s.tasks.Go(func() { s.watchForTwins(ctx) })
	s.tasks.Go(func() { addressbook.Keep(ctx, s.folder, s.addresses, s.logger) })
	s.tasks.Go(func() { s.keepMeasured(ctx, cfg.Measured) })
	s.tasks.Go(func() { vitals.Run(ctx) })
	s.tasks.Go(func() { fresh.Run(ctx, s.endpoint) })
	holder := pointer.Holder{ID: s.contact.ID, Addr: s.reachableAddr, Sharding: s.sharding, Table: s.table, Store: repair.Findable{Service: s.service}}
	s.tasks.Go(func() { holder.Announce(ctx, s.endpoint) })
}

// notingBridges tells fresh of each bridge that makes an offer.
func notingBridges(fresh *census.Freshness, writes transport.Handler) transport.Handler {
	return transport.HandlerFunc(func(ctx context.Context, req transport.Request) transport.Response {
		if req.Proved && wire.Type(req.Body[0]) == admit.TypeOffer {
			fresh.OfferedBy(req.From)
		}
		return writes.Serve(ctx, req)
	})
}

// reachableAddr returns where strangers can call the peer, or the zero address.
func (s *session) reachableAddr() netip.AddrPort {
	if s.member.Reach() != wire.Reachable {
		return netip.AddrPort{}
	}
	return s.member.Addr()
}
