package dishonest

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"sync/atomic"

	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/peer"
)

// InfectLocal gives a behaviour to a peer of a network on this machine. Its accomplices are in
// the devnet.json at path, once that exists. If it is to wait, it is honest until then.
func InfectLocal(p *peer.Config, behaviour workload.Behaviour, path string, wait bool) error {
	self, err := netip.ParseAddrPort(p.Conn.LocalAddr().String())
	if err != nil || !self.Addr().IsLoopback() {
		return fmt.Errorf("a dishonest peer listens only on a loopback address, not on %v", p.Conn.LocalAddr())
	}
	var accomplices atomic.Pointer[[]transport.Contact]
	actor := Infect(p, Config{
		Behaviour: behaviour, Seed: rand.Uint64(),
		// While the peer holds its port, no program has that port on every address.
		Dead: func(n uint16) netip.AddrPort {
			return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 192, byte(n >> 8), byte(n)}), self.Port())
		},
		Accomplices: func() []transport.Contact {
			if known := accomplices.Load(); known != nil {
				return *known
			}
			list := readAccomplices(path)
			if list != nil {
				accomplices.Store(&list)
			}
			return list
		},
	})
	actor.SetLying(!wait)
	conduct := p.Wrap
	p.Wrap = func(honest transport.Handler) transport.Handler {
		rest := conduct(honest)
		return transport.HandlerFunc(func(ctx context.Context, req transport.Request) transport.Response {
			if !actor.lying.Load() && actor.config.Accomplices() != nil {
				actor.SetLying(true)
			}
			return rest.Serve(ctx, req)
		})
	}
	return nil
}

// readAccomplices returns nil if the file cannot be read.
func readAccomplices(path string) []transport.Contact {
	var devnet struct {
		Peers []struct {
			transport.Contact
			Behaviour workload.Behaviour
		}
	}
	data, err := os.ReadFile(path)
	if err != nil || json.Unmarshal(data, &devnet) != nil {
		return nil
	}
	var list []transport.Contact
	for _, p := range devnet.Peers {
		if p.Behaviour != workload.Honest {
			list = append(list, p.Contact)
		}
	}
	return list
}
