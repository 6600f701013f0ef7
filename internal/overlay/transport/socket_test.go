package transport_test

import (
	"bytes"
	"errors"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/overlay/transport"
)

func listen(t testing.TB, addr string) (*transport.Socket, netip.AddrPort) {
	t.Helper()
	socket, err := transport.Listen(addr)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = socket.Close() })
	return socket, netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), socket.LocalAddr().(*net.UDPAddr).AddrPort().Port())
}

func TestSocketKnowsHowLongADatagramWaited(t *testing.T) {
	const wait = 20 * time.Millisecond
	socket, addr := listen(t, ":0")
	stamped, ok := any(socket).(transport.Stamped)
	if !ok {
		t.Skip("only Linux tells")
	}
	// The kernel turns its stamps on a moment after it is first asked to.
	for range 100 {
		began := time.Now()
		must(socket.WriteToUDPAddrPort([]byte{1}, addr))
		time.Sleep(wait)
		if _, _, err := socket.ReadFromUDPAddrPort(make([]byte, 1)); err != nil || stamped.Waited() > time.Since(began) {
			t.Fatalf("it waited %v, with error %v", stamped.Waited(), err)
		} else if stamped.Waited() >= wait {
			return
		}
	}
	t.Error("no wait was seen")
}

func TestSocketKeepsDatagramsApart(t *testing.T) {
	// A socket on all addresses is of the IPv6 family, where the machine has that.
	for _, addrs := range [][2]string{{"127.0.0.1:0", ":0"}, {":0", "127.0.0.1:0"}} {
		sender, from := listen(t, addrs[0])
		receiver, to := listen(t, addrs[1])
		for _, size := range []int{1, 100, transport.MaxDatagram} {
			train := content(transport.MaxTrain*size - size/2)
			want := append(slices.Collect(slices.Chunk(train, size)), nil, []byte("alone"))
			singly := want
			if sender.WriteTrain(train, size, to) {
				singly = want[transport.MaxTrain:]
			}
			for _, datagram := range singly {
				if _, err := sender.WriteToUDPAddrPort(datagram, to); err != nil {
					t.Fatal(err)
				}
			}
			buf := make([]byte, 2*transport.MaxDatagram)
			for i, datagram := range want {
				n, source, err := receiver.ReadFromUDPAddrPort(buf)
				if err != nil || !bytes.Equal(buf[:n], datagram) || netip.AddrPortFrom(source.Addr().Unmap(), source.Port()) != from {
					t.Fatalf("%v, datagram %d of size %d: got %d bytes from %v, error %v", addrs, i, size, n, source, err)
				}
			}
		}
	}
}

func TestSocketTellsFailures(t *testing.T) {
	socket, addr := listen(t, "127.0.0.1:0")
	if _, err := socket.WriteToUDPAddrPort(make([]byte, 70_000), addr); err == nil {
		t.Error("sent a datagram that is longer than any")
	}
	read := make(chan error)
	go func() {
		_, _, err := socket.ReadFromUDPAddrPort(make([]byte, 1))
		read <- err
	}()
	_ = socket.Close()
	_, err := socket.WriteToUDPAddrPort([]byte{1}, addr)
	if readErr := <-read; !errors.Is(readErr, net.ErrClosed) || !errors.Is(err, net.ErrClosed) {
		t.Errorf("once closed, a read gave %v and a write %v", readErr, err)
	}
}

// A router drops an answer from another address than the one that was called.
func TestRepliesComeFromTheAddressThatWasCalled(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has all of 127.0.0.0/8, and says where a datagram was sent")
	}
	caller, back := listen(t, "127.0.0.1:0")
	peer, addr := listen(t, ":0")
	buf := make([]byte, transport.MaxDatagram)
	for _, ip := range []string{"127.0.0.2", "127.0.0.3"} {
		called := netip.AddrPortFrom(netip.MustParseAddr(ip), addr.Port())
		_, err := caller.WriteToUDPAddrPort([]byte{1}, called)
		if _, _, readErr := peer.ReadFromUDPAddrPort(buf); err != nil || readErr != nil {
			t.Fatal(err, readErr)
		}
		if _, err = peer.WriteToUDPAddrPort([]byte{2}, back); err != nil {
			t.Fatal(err)
		}
		datagrams := 1
		if peer.WriteTrain(make([]byte, 200), 100, back) {
			datagrams += 2
		}
		for range datagrams {
			if _, from, err := caller.ReadFromUDPAddrPort(buf); err != nil || from != called {
				t.Errorf("called %v, and was answered from %v, error %v", called, from, err)
			}
		}
	}
}

// The address that was called may stay on the machine after its route has gone.
func TestCallsLeaveFromWhereTheRoutesSay(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has all of 127.0.0.0/8, and says where a datagram was sent")
	}
	other, otherAddr := listen(t, "127.0.0.1:0")
	socket, routed := listen(t, ":0")
	endpoint := transport.New(socket, transport.Config{})
	defer endpoint.Close()
	must(other.WriteToUDPAddrPort([]byte{1}, netip.AddrPortFrom(netip.MustParseAddr("127.0.0.2"), routed.Port())))
	for endpoint.Stats().Received == 0 {
		time.Sleep(time.Millisecond)
	}
	go func() {
		_, _ = endpoint.Do(t.Context(), transport.Contact{Addr: otherAddr}, transport.Ask{Body: []byte{1}})
	}()
	if _, from, err := other.ReadFromUDPAddrPort(make([]byte, transport.MaxDatagram)); err != nil || from != routed {
		t.Errorf("the call came from %v, not %v; error %v", from, routed, err)
	}
}

func TestASocketOnAllOfIPv4HasNoIPv6(t *testing.T) {
	socket, _ := listen(t, "0.0.0.0:0")
	if bound := socket.LocalAddr().(*net.UDPAddr).AddrPort().Addr(); bound != netip.IPv4Unspecified() {
		t.Errorf("it is bound to %v", bound)
	}
}
