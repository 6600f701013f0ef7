// Package simkit holds what the experiments on simulated networks share.
package simkit

import (
	"cmp"
	"math"
	"net"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/overlay/transport"
)

// Main runs f as a command's only test, and then exits. That is the only way
// for a command to get the *testing.T that a simulated clock needs.
func Main(f func(t *testing.T)) {
	os.Args = os.Args[:1]
	all := func(_, _ string) (bool, error) { return true, nil }
	testing.Main(all, []testing.InternalTest{{Name: "Measure", F: func(t *testing.T) {
		if f(t); !t.Failed() {
			os.Exit(0)
		}
	}}}, nil, nil)
}

// Simulate returns what f computes on a simulated clock.
func Simulate[T any](t *testing.T, f func() (T, error)) (result T) {
	synctest.Test(t, func(t *testing.T) {
		var err error
		if result, err = f(); err != nil {
			t.Fatal(err)
		}
	})
	return result
}

// Percentile sorts samples, and returns the one at a share of them by nearest rank, or zero.
func Percentile[T cmp.Ordered](samples []T, share float64) (value T) {
	if len(samples) == 0 {
		return value
	}
	slices.Sort(samples)
	return samples[max(0, int(math.Ceil(share*float64(len(samples))-1e-9))-1)]
}

// A PacketConn lets quic-go use a socket. It has no deadlines, so close it
// before the quic.Transport that reads it.
type PacketConn struct{ transport.Conn }

// ReadFrom implements [net.PacketConn].
func (c PacketConn) ReadFrom(b []byte) (int, net.Addr, error) {
	n, from, err := c.ReadFromUDPAddrPort(b)
	return n, net.UDPAddrFromAddrPort(from), err
}

// WriteTo implements [net.PacketConn].
func (c PacketConn) WriteTo(b []byte, to net.Addr) (int, error) {
	return c.WriteToUDPAddrPort(b, to.(*net.UDPAddr).AddrPort())
}

// SetDeadline does nothing.
func (PacketConn) SetDeadline(time.Time) error { return nil }

// SetReadDeadline does nothing.
func (PacketConn) SetReadDeadline(time.Time) error { return nil }

// SetWriteDeadline does nothing.
func (PacketConn) SetWriteDeadline(time.Time) error { return nil }

// SetReadBuffer does nothing.
func (PacketConn) SetReadBuffer(int) error { return nil }

// SetWriteBuffer does nothing.
func (PacketConn) SetWriteBuffer(int) error { return nil }
