package main

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"time"

	ds "github.com/ipfs/go-datastore"
	dssync "github.com/ipfs/go-datastore/sync"
	"github.com/libp2p/go-libp2p"
	dht "github.com/libp2p/go-libp2p-kad-dht"
	pb "github.com/libp2p/go-libp2p-kad-dht/pb"
	"github.com/libp2p/go-libp2p-kad-dht/records"
	kb "github.com/libp2p/go-libp2p-kbucket"
	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"
	libp2pquic "github.com/libp2p/go-libp2p/p2p/transport/quic"
	"github.com/libp2p/go-libp2p/p2p/transport/quicreuse"

	"github.com/larchain/tracewell/experiments/simkit"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/overlay/transport"
)

const prefix, namespace = "/stock", "blob"

// A node is a libp2p host with QUIC and the DHT, at their defaults.
type node struct {
	host.Host
	dht     *dht.IpfsDHT
	addr    peer.AddrInfo
	point   uint64 // the first 64 bits of its place in the XOR space
	values  *records.ValueStore
	options []dht.Option
	fault   workload.Behaviour
	stalled sync.Map // the keys that it takes requests for, and never answers
}

func newNode(conn transport.Conn, random *rand.Rand, mode dht.ModeOpt) *node {
	key, _, err := crypto.GenerateEd25519Key(noise(random))
	check(err)
	udp := conn.LocalAddr().(*net.UDPAddr)
	n := &node{Host: must(libp2p.New(
		libp2p.Identity(key),
		libp2p.Transport(libp2pquic.NewTransport),
		libp2p.QUICReuse(quicreuse.NewConnManager,
			quicreuse.OverrideListenUDP(func(string, *net.UDPAddr) (net.PacketConn, error) { return simkit.PacketConn{Conn: conn}, nil }),
			quicreuse.OverrideSourceIPSelector(func() (quicreuse.SourceIPSelector, error) { return fixedIP(udp.IP), nil })),
		libp2p.ListenAddrStrings(fmt.Sprintf("/ip4/%s/udp/%d/quic-v1", udp.IP, udp.Port)),
		libp2p.ResourceManager(&network.NullResourceManager{}),
		libp2p.DisableRelay(), libp2p.DisableMetrics(), libp2p.DisableIdentifyAddressDiscovery(),
	))}
	store, validator := dssync.MutexWrap(ds.NewMapDatastore()), hashValidator{lax: mode == dht.ModeServer}
	n.values = records.NewValueStore(store, validator, time.Hour)
	options := []dht.Option{
		dht.Mode(mode), dht.ProtocolPrefix(prefix), dht.DisableAutoRefresh(), dht.BootstrapPeers(),
		dht.ValueDatastore(store), dht.NamespacedValidator(namespace, validator), dht.OnRequestHook(n.stall),
	}
	if mode == dht.ModeClient {
		// The stock sender is internal, so it is borrowed from a short-lived DHT.
		donor := must(dht.New(n.Host, options...))
		sender := noPuts{donor.MessageSender().(pb.MessageSenderWithDisconnect)}
		check(donor.Close())
		options = append(options, dht.WithCustomMessageSender(func(host.Host, []protocol.ID) pb.MessageSenderWithDisconnect { return sender }))
	}
	n.dht, n.options = must(dht.New(n.Host, options...)), options
	n.addr = peer.AddrInfo{ID: n.ID(), Addrs: n.Network().ListenAddresses()}
	n.point = binary.BigEndian.Uint64(kb.ConvertPeerID(n.ID()))
	return n
}

func noise(random *rand.Rand) *rand.ChaCha8 {
	return rand.NewChaCha8(sha256.Sum256(binary.BigEndian.AppendUint64(nil, random.Uint64())))
}

func (n *node) stall(_ context.Context, _ network.Stream, request *pb.Message) {
	if _, ok := n.stalled.Load(string(request.Key)); ok && request.Type == pb.Message_GET_VALUE {
		time.Sleep(timeout)
	}
}

// routingState returns the size of the identities and addresses in a table.
func (n *node) routingState(table []peer.ID) (size int) {
	for _, id := range table {
		size += len(id)
		for _, addr := range n.Peerstore().Addrs(id) {
			size += len(addr.Bytes())
		}
	}
	return size
}

func keyOf(value []byte) string {
	sum := sha256.Sum256(value)
	return strings.Join([]string{"", namespace, string(sum[:])}, "/")
}

// A hashValidator stands in for the check of a proof. A server's is lax, so that liars can hold junk.
type hashValidator struct{ lax bool }

func (v hashValidator) Validate(key string, value []byte) error {
	if !v.lax && key != keyOf(value) {
		return errors.New("junk")
	}
	return nil
}

func (hashValidator) Select(string, [][]byte) (int, error) { return 0, nil }

type fixedIP net.IP

func (ip fixedIP) PreferredSourceIPForDestination(*net.UDPAddr) (net.IP, error) {
	return net.IP(ip), nil
}

// noPuts keeps SearchValue from uploading what it found to the near peers that lack it.
type noPuts struct{ pb.MessageSenderWithDisconnect }

func (s noPuts) SendRequest(ctx context.Context, to peer.ID, m *pb.Message) (*pb.Message, error) {
	if m.Type == pb.Message_PUT_VALUE {
		return nil, errors.ErrUnsupported
	}
	return s.MessageSenderWithDisconnect.SendRequest(ctx, to, m)
}
