package routing

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/overlay/transport"
)

func useResolver(t *testing.T, lookUp func(context.Context, string) ([]netip.Addr, error)) {
	system := systemNames
	systemNames = &names{lookUp: lookUp}
	t.Cleanup(func() {
		time.Sleep(nameTimeout) // for the lookups to end
		systemNames = system
	})
}

func at(addr string) []transport.Contact {
	return []transport.Contact{{Addr: netip.MustParseAddrPort(addr)}}
}

func TestASilentNameHoldsUpNoAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		useResolver(t, func(ctx context.Context, host string) ([]netip.Addr, error) {
			if host == "slow" {
				time.Sleep(time.Second)
				return []netip.Addr{netip.MustParseAddr("10.0.0.2")}, nil
			}
			<-ctx.Done()
			return nil, ctx.Err()
		})
		start := time.Now()
		var got []transport.Contact
		var after []time.Duration
		for batch := range Resolving(t.Context(), []string{"silent:1", "slow:2", "10.0.0.1:3"}) {
			got, after = append(got, batch...), append(after, time.Since(start))
		}
		if !slices.Equal(got, append(at("10.0.0.1:3"), at("10.0.0.2:2")...)) || !slices.Equal(after, []time.Duration{0, time.Second}) {
			t.Errorf("got %v, after %v", got, after)
		}
	})
}

func TestANameKeepsItsAddressUntilTheResolverSaysOtherwise(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var ips []netip.Addr
		var err error
		useResolver(t, func(context.Context, string) ([]netip.Addr, error) { return ips, err })
		for _, c := range []struct {
			ips  []netip.Addr
			err  error
			want []transport.Contact
		}{
			{[]netip.Addr{netip.MustParseAddr("10.0.0.1")}, nil, at("10.0.0.1:1")},
			{nil, &net.DNSError{IsTimeout: true}, at("10.0.0.1:1")},
			{[]netip.Addr{netip.MustParseAddr("10.0.0.2")}, nil, at("10.0.0.2:1")},
			{nil, &net.DNSError{IsNotFound: true}, nil},
		} {
			ips, err = c.ips, c.err
			Resolved([]string{"seed:1"})
			synctest.Wait()
			if got := Resolved([]string{"seed:1"}); !slices.Equal(got, c.want) {
				t.Errorf("after %v, %v: got %v", c.ips, c.err, got)
			}
			time.Sleep(2 * nameAge)
			synctest.Wait()
		}
	})
}
