package devnet

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"syscall"

	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/storage/disk"
)

const layoutFile = "layout.json"

// A layout is what must stay the same when a devnet is started again.
type layout struct {
	Version   int    `json:"version"`
	Seed      uint64 `json:"seed"`
	ShardBits uint8  `json:"shard_bits"`
	Ethereum  bool   `json:"ethereum,omitempty"`
	// Subnet is the second byte of the peers' addresses. It is drawn at
	// random, which keeps two devnets on one machine apart.
	Subnet byte             `json:"subnet"`
	Peers  []netip.AddrPort `json:"peers"`
}

// MaxPeers keeps a devnet well within the ports that it draws from.
const MaxPeers = 5000

// loadLayout returns the folder's layout, with a free address for each peer.
func loadLayout(fsys disk.FS, config Config) (layout, error) {
	l := layout{
		Version: 1, Seed: config.Seed, Subnet: byte(1 + rand.N(254)),
		ShardBits: (&workload.Scenario{Peers: config.Peers}).Sharding(),
	}
	text, err := disk.ReadFile(fsys, layoutFile)
	if err == nil {
		err = json.Unmarshal(text, &l)
	} else {
		l.Ethereum = config.Ethereum != nil
	}
	switch {
	case disk.IgnoreMissing(err) != nil:
		return l, fmt.Errorf("reading %s in %s: %w", layoutFile, config.Dir, err)
	case l.Version != 1:
		return l, fmt.Errorf("%s holds a devnet of another version of this program", config.Dir)
	case l.Ethereum && config.Ethereum == nil:
		return l, fmt.Errorf("%s holds a devnet of an Ethereum chain: pass --genesis and --node, or choose another --dir", config.Dir)
	case !l.Ethereum && config.Ethereum != nil:
		return l, fmt.Errorf("%s holds a devnet of a Larchain: choose another --dir", config.Dir)
	case l.Seed != config.Seed:
		return l, fmt.Errorf("%s holds a devnet with seed %d: pass --seed %[2]d, or choose another --dir", config.Dir, l.Seed)
	}
	for i := range config.Peers {
		if i == len(l.Peers) {
			host := netip.AddrFrom4([4]byte{127, l.Subnet, byte(i / 250), byte(1 + i%250)})
			l.Peers = append(l.Peers, netip.AddrPortFrom(host, randomPort()))
		}
		if l.Peers[i], err = freeAddress(l.Peers[i], listenUDP); err != nil {
			return l, err
		}
	}
	return l, nil
}

// randomPort stays below the ports that the system hands out, so that none of
// those takes the place of a peer that is down.
func randomPort() uint16 { return uint16(11_000 + rand.N(21_000)) }

func listenUDP(addr netip.AddrPort) error {
	conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(addr))
	if err != nil {
		return err
	}
	return conn.Close()
}

func listenTCP(addr netip.AddrPort) error {
	listener, err := net.Listen("tcp", addr.String())
	if err != nil {
		return err
	}
	return listener.Close()
}

// freeAddress returns addr, or if it is in use, another port on its host.
func freeAddress(addr netip.AddrPort, listen func(netip.AddrPort) error) (netip.AddrPort, error) {
	for tries := 0; ; tries++ {
		err := listen(addr)
		if errors.Is(err, syscall.EADDRNOTAVAIL) {
			return addr, fmt.Errorf("%w: a devnet needs all of 127.0.0.0/8 on the loopback interface, as Linux has it", err)
		}
		if !errors.Is(err, syscall.EADDRINUSE) || tries == 100 {
			return addr, err
		}
		addr = netip.AddrPortFrom(addr.Addr(), randomPort())
	}
}

// webPorts hands out TCP addresses on 127.0.0.1, each once.
type webPorts map[netip.AddrPort]bool

func (taken webPorts) next() (netip.AddrPort, error) {
	addr, err := freeAddress(netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), randomPort()), func(addr netip.AddrPort) error {
		if taken[addr] {
			return syscall.EADDRINUSE
		}
		return listenTCP(addr)
	})
	taken[addr] = true
	return addr, err
}
