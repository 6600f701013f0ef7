package fetch_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/lab/packet"
	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/membership"
	"github.com/larchain/tracewell/internal/overlay/pointer"
	"github.com/larchain/tracewell/internal/overlay/reach"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/history/historytest"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/serve"
)

// In this toy chain, a head lists the hash of each part's data and of its
// blobs, and is itself the header. That the overlay can carry it shows that the
// overlay knows nothing of Larchain.
type listVerifier struct{}

type listCheck struct {
	head []byte
	next int
}

func (listVerifier) Open(key item.Key, header history.Proven, head item.Part) (item.Check, error) {
	named := key == item.BundleKey(header.Number()) || key == item.LocatorKey(header.Hash())
	if !named || sha256.Sum256(head.Data) != header.Hash() || len(head.Blobs) > 0 {
		return nil, item.ErrInvalid
	}
	return &listCheck{head: head.Data}, nil
}

func (c *listCheck) Parts() int { return 1 + len(c.head)/64 }

func (c *listCheck) Feed(p item.Part) error {
	want, sum := c.head[64*c.next:], sha256.Sum256(p.Data)
	if !bytes.Equal(want[:32], sum[:]) || len(p.Blobs) == 0 {
		return item.ErrInvalid
	}
	if blob := item.BlobHash(want[32:64]); hashOf(p.Blobs) != blob {
		if len(p.Blobs) > 1 {
			return item.ErrInvalid
		}
		return &item.WrongBlobError{Want: blob}
	}
	c.next++
	return nil
}

// hashOf returns the hash of one blob, or else that of the hashes of all.
func hashOf(blobs []item.Blob) item.BlobHash {
	if len(blobs) == 1 {
		return blobs[0].Hash()
	}
	all := sha256.New()
	for _, blob := range blobs {
		hash := blob.Hash()
		all.Write(hash[:])
	}
	return item.BlobHash(all.Sum(nil))
}

func listItem(block uint64, partSize int, blobs ...item.Blob) item.Item {
	it := item.Item{Key: item.BundleKey(block), Block: block, Parts: make([]item.Part, 1)}
	for i, blob := range blobs {
		data := make([]byte, partSize)
		_, _ = rand.NewChaCha8([32]byte{byte(block), byte(i)}).Read(data)
		sum, blobHash := sha256.Sum256(data), blob.Hash()
		it.Parts[0].Data = append(append(it.Parts[0].Data, sum[:]...), blobHash[:]...)
		it.Parts = append(it.Parts, item.Part{Data: data, Blobs: []item.Blob{blob}})
	}
	return it
}

func someBlobs(n int) []item.Blob {
	blobs := make([]item.Blob, n)
	for i := range blobs {
		blobs[i] = item.NewBlob(fmt.Append(nil, "blob ", i%5))
	}
	return blobs
}

type world struct {
	t       *testing.T
	net     *netsim.Network
	root    *history.Root
	log     *history.Log
	items   []item.Item
	peers   []*testPeer
	clients int
}

// inventedPort is one at which no peer listens.
const inventedPort = 2

type testPeer struct {
	transport.Contact
	ep     *transport.Endpoint
	table  *routing.Table
	keeper *pointer.Keeper
	hint   hint.Hint

	mu    sync.Mutex
	held  map[item.Key]*item.Record
	twist func(ctx context.Context, q wire.Read, honest []byte) []byte

	// blobs, if it is set, answers requests for blobs.
	blobs func(context.Context, wire.Blobs) []byte

	// invents makes it put a peer that does not exist in the place of each one in a slice.
	invents atomic.Bool
	// late is how long each packet seems to have waited in its socket.
	late atomic.Int64
	// sheds, if it is set, picks the reads that the transport turns away.
	sheds atomic.Pointer[func(q wire.Read, hedge bool) bool]
}

// A loadedConn makes a peer's endpoint act as if its processor were busy.
type loadedConn struct {
	*netsim.Conn
	of *testPeer
}

func (c loadedConn) Waited() time.Duration { return c.Conn.Waited() + time.Duration(c.of.late.Load()) }

func (c loadedConn) ReadFromUDPAddrPort(b []byte) (int, netip.AddrPort, error) {
	const busy, flagsOffset, hedge = 0x27, 49, 6
	for {
		n, from, err := c.Conn.ReadFromUDPAddrPort(b)
		q, undecoded := wire.DecodeRead(packet.Body(b[:n]))
		if sheds := c.of.sheds.Load(); undecoded != nil || sheds == nil || !(*sheds)(q, b[flagsOffset]&7 == hedge) {
			return n, from, err
		}
		_, _ = c.WriteToUDPAddrPort(binary.BigEndian.AppendUint64([]byte{busy}, packet.Call(b)), from)
	}
}

func (p *testPeer) get(key item.Key) (*item.Record, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if rec := p.held[key]; rec != nil {
		return rec, nil
	}
	return nil, errors.New("not held")
}

func (p *testPeer) behave(twist func(ctx context.Context, q wire.Read, honest []byte) []byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.twist = twist
}

// newWorld starts peers with full tables, which hold nothing yet.
func newWorld(t *testing.T, model netsim.Model, peers int, items ...item.Item) *world {
	builder := historytest.NewBuilder()
	for _, it := range items {
		builder.Append(sha256.Sum256(it.Parts[0].Data))
	}
	w := &world{t: t, net: netsim.New(model, 1), root: builder.Root(8), items: items}
	w.root.Hosts = history.ByAddress
	w.log = historytest.NewLog(w.root, builder)
	var all []transport.Contact
	keys := make([]ed25519.PrivateKey, peers)
	for i := range keys {
		keys[i] = keyOfPeer(i)
		addr := netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 1, 0, byte(i)}), 1)
		all = append(all, transport.Contact{ID: transport.PublicKey(keys[i][32:]).ID(), Addr: addr})
	}
	for _, c := range all[:4] {
		w.root.Bootstrap = append(w.root.Bootstrap, c.Addr.String())
	}
	for i, c := range all {
		w.peers = append(w.peers, w.startPeer(c, keys[i], all))
	}
	return w
}

func keyOfPeer(i int) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(append(make([]byte, 31), byte(i)))
}

func (w *world) listen(addr netip.AddrPort, role netsim.Role) transport.Conn {
	conn, err := w.net.Listen(addr, role)
	if err != nil {
		w.t.Fatal(err)
	}
	return conn
}

func (w *world) startPeer(c transport.Contact, key ed25519.PrivateKey, all []transport.Contact) *testPeer {
	table := routing.NewTable(c.ID, w.root.Hosts)
	p := &testPeer{Contact: c, table: table, held: map[item.Key]*item.Record{}}
	table.Merge(wire.Slice{}, all)
	mux := &wire.Mux{}
	p.ep = transport.New(loadedConn{w.listen(c.Addr, netsim.Peer).(*netsim.Conn), p}, transport.Config{Key: key, Handler: mux})
	f := fetch.New(fetch.Config{Root: w.root, Endpoint: p.ep, Verifier: listVerifier{}, Table: table, Log: w.log})
	p.keeper = pointer.NewKeeper(item.Sharding(w.root.ShardBits), w.root.Hosts)
	mux.Handle(p.keeper, pointer.Types...)
	member := membership.New(membership.Config{Config: reach.Config{Table: table}})
	server := serve.New(serve.Config{Root: w.root, Log: w.log, View: serve.ViewOf(p.get), Table: table, Fetcher: f, Keeper: p.keeper, Self: func() hint.Hint { return p.hint }, Load: p.ep.Load, Endpoint: p.ep, Indexer: listVerifier{}})
	mux.Handle(transport.HandlerFunc(func(ctx context.Context, req transport.Request) transport.Response {
		resp := member.Serve(ctx, req)
		if _, err := wire.DecodeSlice(req.Body); err == nil && p.invents.Load() && resp.Body != nil {
			entries, _ := wire.DecodeEntries(resp.Body)
			for i, c := range entries {
				entries[i].Contact = transport.Contact{ID: c.ID ^ (p.ID>>32 | 1), Addr: netip.AddrPortFrom(c.Addr.Addr(), inventedPort)}
			}
			resp.Body = wire.AppendEntries(nil, entries)
		}
		return resp
	}), membership.Types...)
	mux.Handle(transport.HandlerFunc(func(ctx context.Context, req transport.Request) transport.Response {
		resp := server.Serve(ctx, req)
		p.mu.Lock()
		twist := p.twist
		p.mu.Unlock()
		if q, err := wire.DecodeRead(req.Body); err == nil && twist != nil && resp.Body != nil {
			resp.Body = twist(ctx, q, resp.Body)
		}
		return resp
	}), serve.Types...)
	mux.Handle(transport.HandlerFunc(p.serveBlobs), wire.TypeBlobs)
	w.t.Cleanup(func() {
		p.ep.Close()
		server.Close()
	})
	return p
}

// ranked returns the peers, nearest to a block's shard first.
func (w *world) ranked(block uint64) []*testPeer { return w.rankedFor(item.BundleKey(block)) }

func (w *world) rankedFor(key item.Key) []*testPeer {
	byContact := map[transport.Contact]*testPeer{}
	var contacts []transport.Contact
	for _, p := range w.peers {
		byContact[p.Contact], contacts = p, append(contacts, p.Contact)
	}
	sharding := item.Sharding(w.root.ShardBits)
	routing.SortByDistance(contacts, sharding.Point(sharding.Of(key)))
	peers := make([]*testPeer, len(contacts))
	for i, c := range contacts {
		peers[i] = byContact[c]
	}
	return peers
}

func (w *world) place(block uint64, holders []*testPeer) []*testPeer {
	header, err := w.log.Header(block)
	if err != nil {
		w.t.Fatal(err)
	}
	rec := w.items[block].Pack(header.Stub(), item.Blob.Pack)
	for _, p := range holders {
		p.mu.Lock()
		p.held[rec.Key] = rec
		p.mu.Unlock()
	}
	return holders
}

// A client records what its fetcher does.
type client struct {
	*fetch.Fetcher
	ep *transport.Endpoint

	mu       sync.Mutex
	banned   map[netip.AddrPort]bool
	askedBan int
	last     fetch.Timing
}

type watcher struct {
	fetch.Unobserved
	c *client
}

func (o watcher) Asked(_ context.Context, peer transport.Contact) {
	o.c.mu.Lock()
	defer o.c.mu.Unlock()
	if o.c.banned[peer.Addr] {
		o.c.askedBan++
	}
}

func (o watcher) Banned(_ context.Context, peer transport.Contact, _ error) {
	o.c.mu.Lock()
	defer o.c.mu.Unlock()
	o.c.banned[peer.Addr] = true
}

func (o watcher) Fetched(_ context.Context, _ item.Key, t fetch.Timing, _ error) {
	o.c.mu.Lock()
	defer o.c.mu.Unlock()
	o.c.last = t
}

func (w *world) client() *client {
	return w.clientBehind(func(conn *netsim.Conn) transport.Conn { return conn })
}

func (w *world) clientBehind(wrap func(*netsim.Conn) transport.Conn) *client {
	w.clients++
	addr := netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 2, byte(w.clients >> 8), byte(w.clients)}), 1)
	c := &client{ep: transport.New(wrap(w.listen(addr, netsim.Client).(*netsim.Conn)), transport.Config{}), banned: map[netip.AddrPort]bool{}}
	c.Fetcher = fetch.New(fetch.Config{Root: w.root, Endpoint: c.ep, Verifier: listVerifier{}, Observer: watcher{c: c}})
	w.t.Cleanup(func() {
		c.Close()
		c.ep.Close()
	})
	return c
}
