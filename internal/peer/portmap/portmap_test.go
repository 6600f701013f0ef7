package portmap_test

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/xml"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/peer/portmap"
)

// A mock is a router on a loopback address of its own. It holds both of its UDP
// ports, so nothing that a test sends goes anywhere else.
type mock struct {
	portmap.Router
	mu       sync.Mutex
	forwards map[uint16]string // by outside port
	fetched  bool
	requests atomic.Int32 // by PCP
	// taken and permanent, if set, replace the usual codes of its two UPnP faults.
	taken, permanent        atomic.Int32
	noRepeats, namesNoOwner atomic.Bool
	// deleting is how long a deletion by UPnP takes. With losesDeletionAnswer, it is done and not confirmed.
	deleting            atomic.Int64
	losesDeletionAnswer atomic.Bool
	// ignore is how many of the next PCP requests get no answer.
	ignore atomic.Int32
	nonce  string // of the first of those
	// moreServices, if not empty, are listed after the first, which then refuses everything.
	moreServices string
	client       string // of the last UPnP request that named one
}

// newMock starts a router that speaks one protocol. By UPnP it answers a search with a host's address.
func newMock(t *testing.T, protocol string, host func(netip.Addr) string) *mock {
	ip := netip.AddrFrom4([4]byte{127, 77, byte(rand.N(256)), byte(1 + rand.N(254))})
	m := &mock{Router: portmap.Router{Addr: ip, Local: ip}, forwards: map[uint16]string{}}
	serveUDP(t, netip.AddrPortFrom(ip, 5351), func(request []byte) []byte {
		switch {
		case protocol == "PCP" && request[0] == 2:
			return m.answerPCP(t, request)
		case protocol != "NAT-PMP" || request[0] != 0:
			return []byte{0, 0x81, 0, 1, 0, 0, 0, 0} // unsupported version
		}
		const granted = 40_000
		m.set(granted, fmt.Sprint(binary.BigEndian.Uint16(request[4:])), binary.BigEndian.Uint32(request[8:]) > 0)
		return append(binary.BigEndian.AppendUint16([]byte{0, 0x81, 0, 0, 0, 0, 0, 1, request[4], request[5]}, granted), request[8:12]...)
	})
	listener, err := net.Listen("tcp", netip.AddrPortFrom(ip, 0).String())
	if err != nil {
		t.Fatal(err)
	}
	web := &httptest.Server{Listener: listener, Config: &http.Server{Handler: m}}
	web.Start()
	t.Cleanup(web.Close)
	m.Search = serveUDP(t, netip.AddrPortFrom(ip, 0), func([]byte) []byte {
		return fmt.Appendf(nil, "HTTP/1.1 200 OK\r\nLOCATION: http://%s:%d/\r\n\r\n", host(ip), listener.Addr().(*net.TCPAddr).Port)
	})
	return m
}

// answerPCP reads a MAP request by the offsets of RFC 6887. It drops the first, and grants two seconds at a time.
func (m *mock) answerPCP(t *testing.T, request []byte) []byte {
	if len(request) != 60 || request[1] != 1 || [16]byte(request[8:]) != m.Local.As16() || request[36] != 17 {
		t.Errorf("%x is not a MAP request for UDP from %v", request, m.Local)
		return nil
	}
	if m.requests.Add(1) == 1 {
		m.nonce = string(request[24:36])
		return nil
	}
	if m.ignore.Add(-1) >= 0 {
		return nil
	}
	const granted = 40_001
	answer, lifetime := make([]byte, 60), min(binary.BigEndian.Uint32(request[4:]), 2)
	answer[0], answer[1] = 2, 0x81
	binary.BigEndian.PutUint32(answer[4:], lifetime)
	copy(answer[24:], request[24:])
	binary.BigEndian.PutUint16(answer[42:], granted)
	if m.nonce != string(request[24:36]) {
		answer[3] = 2 // not authorised
	} else {
		m.set(granted, fmt.Sprint(binary.BigEndian.Uint16(request[40:])), lifetime > 0)
	}
	return answer
}

func serveUDP(t *testing.T, addr netip.AddrPort, answer func([]byte) []byte) netip.AddrPort {
	conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(addr))
	if err != nil {
		t.Skip("this system has only one loopback address:", err)
	}
	t.Cleanup(func() { conn.Close() })
	go func() {
		for buf := make([]byte, 1500); ; {
			n, from, err := conn.ReadFromUDPAddrPort(buf)
			if err != nil {
				return
			}
			if packet := answer(buf[:n]); packet != nil {
				_, _ = conn.WriteToUDPAddrPort(packet, from)
			}
		}
	}()
	return conn.LocalAddr().(*net.UDPAddr).AddrPort()
}

func (m *mock) set(outside uint16, inside string, on bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if delete(m.forwards, outside); on {
		m.forwards[outside] = inside
	}
}

// ServeHTTP is an old UPnP router, in which port 7847 is taken and leases cannot end.
func (m *mock) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.Method == http.MethodGet {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.fetched = true
		fmt.Fprint(w, `<root xmlns="urn:schemas-upnp-org:device-1-0"><device><serviceList><service>
			<serviceType>urn:schemas-upnp-org:service:WANIPConnection:1</serviceType><controlURL>/control</controlURL>
			</service>`, m.moreServices, `</serviceList></device></root>`)
		return
	}
	m.mu.Lock()
	down := m.moreServices != "" && r.URL.Path == "/control"
	m.mu.Unlock()
	if down {
		http.Error(w, "this line is down", http.StatusInternalServerError)
		return
	}
	var request struct {
		Body struct {
			Action struct {
				NewExternalPort, NewLeaseDuration  uint16
				NewInternalPort, NewInternalClient string
			} `xml:",any"`
		}
	}
	if err := xml.NewDecoder(r.Body).Decode(&request); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	action, fault, body := request.Body.Action, 0, ""
	m.mu.Lock()
	m.client = cmp.Or(action.NewInternalClient, m.client)
	inside, mapped := m.forwards[action.NewExternalPort]
	client := m.client
	m.mu.Unlock()
	switch name := r.Header.Get("SOAPAction"); {
	case strings.Contains(name, "GetSpecificPortMappingEntry") && m.namesNoOwner.Load():
		body = "<Entry></Entry>"
	case strings.Contains(name, "GetSpecificPortMappingEntry"):
		body = fmt.Sprintf("<Entry><NewInternalPort>%s</NewInternalPort><NewInternalClient>%s</NewInternalClient></Entry>", inside, client)
	case mapped && m.noRepeats.Load() && strings.Contains(name, "AddPortMapping"):
		fault = 718
	case action.NewExternalPort == 7847:
		fault = cmp.Or(int(m.taken.Load()), 718)
	case action.NewLeaseDuration > 0:
		fault = cmp.Or(int(m.permanent.Load()), 725)
	case strings.Contains(name, "DeletePortMapping"):
		time.Sleep(time.Duration(m.deleting.Load()))
		if m.set(action.NewExternalPort, "", false); m.losesDeletionAnswer.Load() {
			panic(http.ErrAbortHandler)
		}
	default:
		m.set(action.NewExternalPort, action.NewInternalPort, strings.Contains(r.Header.Get("SOAPAction"), "AddPortMapping"))
	}
	if fault != 0 {
		w.WriteHeader(http.StatusInternalServerError)
		body = fmt.Sprintf("<s:Fault><detail><UPnPError><errorCode>%d</errorCode></UPnPError></detail></s:Fault>", fault)
	}
	fmt.Fprintf(w, `<s:Envelope xmlns:s="http://schemas.xmlsoap.org/soap/envelope/"><s:Body>%s</s:Body></s:Envelope>`, body)
}

type lines chan string

func (l lines) Write(line []byte) (int, error) {
	l <- string(line)
	return len(line), nil
}

// keep runs a mapping against a mock until it has logged a line, which it returns with a way to stop it.
func keep(t *testing.T, m *mock) (mapping *portmap.Mapping, logged string, stop func()) {
	return keepAt(t, m, netip.IPv6Unspecified())
}

func keepAt(t *testing.T, m *mock, listening netip.Addr) (mapping *portmap.Mapping, logged string, stop func()) {
	log := make(lines, 8)
	mapping = &portmap.Mapping{Port: 7847, Addr: listening, Router: func() (portmap.Router, error) { return m.Router, nil }, Logger: slog.New(slog.NewTextHandler(log, nil))}
	mapping.Secret = func() ([]byte, error) { return []byte("the peer's key"), nil }
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { mapping.Keep(ctx, mapping.Outside) })
	stop = func() {
		cancel()
		running.Wait()
	}
	t.Cleanup(stop)
	select {
	case logged = <-log:
	case <-time.After(time.Minute):
		t.Fatal("nothing was logged")
	}
	return mapping, logged, stop
}

func TestAPortIsForwardedAndGivenBack(t *testing.T) {
	for _, protocol := range []string{"PCP", "NAT-PMP", "UPnP"} {
		t.Run(protocol, func(t *testing.T) {
			t.Parallel()
			m := newMock(t, protocol, netip.Addr.String)
			mapping, logged, stop := keep(t, m)
			m.mu.Lock()
			if len(m.forwards) != 1 || m.forwards[mapping.Outside()] != "7847" || !strings.Contains(logged, "forwards a port") {
				t.Errorf("the outside port is %d, the router has %v, and the log says %q", mapping.Outside(), m.forwards, logged)
			}
			m.mu.Unlock()
			stop()
			m.mu.Lock()
			defer m.mu.Unlock()
			if len(m.forwards) > 0 || mapping.Outside() != 0 {
				t.Errorf("afterwards the router has %v", m.forwards)
			}
		})
	}
}

// The first mapping is not given back, as after a kill.
func TestARestartedPeerTakesOverItsMapping(t *testing.T) {
	t.Parallel()
	m := newMock(t, "PCP", netip.Addr.String)
	keep(t, m)
	if again, logged, _ := keep(t, m); again.Outside() != 40_001 {
		t.Errorf("the outside port is %d, and the log says %q", again.Outside(), logged)
	}
}

func TestAShortGrantIsRenewedInTime(t *testing.T) {
	t.Parallel()
	m := newMock(t, "PCP", netip.Addr.String)
	mapping, _, _ := keep(t, m)
	for made, began := m.requests.Load(), time.Now(); m.requests.Load() < made+2; time.Sleep(50 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("a grant of two seconds was not renewed")
		}
	}
	if mapping.Outside() != 40_001 {
		t.Errorf("after a renewal the outside port is %d", mapping.Outside())
	}
}

func TestAnAnswerThatNamesAnotherHostIsIgnored(t *testing.T) {
	t.Parallel()
	// This is the mock's own address in another spelling, so a fetch would show.
	m := newMock(t, "UPnP", func(ip netip.Addr) string { return "[::ffff:" + ip.String() + "]" })
	mapping, logged, _ := keep(t, m)
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.fetched || mapping.Outside() != 0 || !strings.Contains(logged, "does not forward") {
		t.Errorf("fetched %v, and the log says %q", m.fetched, logged)
	}
}

func TestThePortIsForwardedToWhereThePeerListens(t *testing.T) {
	t.Parallel()
	m, second := newMock(t, "UPnP", netip.Addr.String), netip.MustParseAddr("127.78.0.1")
	keepAt(t, m, second)
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.client != second.String() {
		t.Errorf("the router was asked to forward to %q", m.client)
	}
}

func TestEachOfARoutersServicesIsAsked(t *testing.T) {
	t.Parallel()
	m := newMock(t, "UPnP", netip.Addr.String)
	m.mu.Lock()
	m.moreServices = `<service><serviceType>urn:schemas-upnp-org:service:WANPPPConnection:1</serviceType><controlURL>/ppp</controlURL></service>`
	m.mu.Unlock()
	if mapping, logged, _ := keep(t, m); mapping.Outside() == 0 {
		t.Errorf("no port is forwarded, and the log says %q", logged)
	}
}

func TestEveryFaultWithARemedyGetsIt(t *testing.T) {
	for taken, permanent := range map[int32]int32{729: 402, 606: 501} {
		t.Run(fmt.Sprint(taken), func(t *testing.T) {
			t.Parallel()
			m := newMock(t, "UPnP", netip.Addr.String)
			m.taken.Store(taken)
			m.permanent.Store(permanent)
			if mapping, logged, _ := keep(t, m); mapping.Outside() == 0 {
				t.Errorf("no port is forwarded, and the log says %q", logged)
			}
		})
	}
}

func TestAnUnansweredRenewalIsSoonRepeated(t *testing.T) {
	t.Parallel()
	m := newMock(t, "PCP", func(ip netip.Addr) string { return "[::ffff:" + ip.String() + "]" }) // so UPnP cannot stand in
	mapping, _, _ := keep(t, m)
	m.ignore.Store(4) // more than one renewal sends
	for began := time.Now(); m.ignore.Load() >= 0 || mapping.Outside() != 40_001; time.Sleep(50 * time.Millisecond) {
		if time.Since(began) > 2*time.Minute {
			t.Fatal("the router was not asked again")
		}
	}
}

// A lease without an end would stay for good, so each kill must not leave another.
func TestARestartedPeerAsksForTheSameOtherPort(t *testing.T) {
	t.Parallel()
	m := newMock(t, "UPnP", netip.Addr.String)
	first, _, _ := keep(t, m)
	if again, _, _ := keep(t, m); again.Outside() == 0 || again.Outside() != first.Outside() {
		t.Errorf("the outside port was %d, and is %d", first.Outside(), again.Outside())
	}
}

func TestARouterThatRefusesARepeatKeepsOnePort(t *testing.T) {
	m := newMock(t, "UPnP", netip.Addr.String)
	m.noRepeats.Store(true)
	first, _, _ := keep(t, m)
	again, _, _ := keep(t, m)
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(m.forwards) != 1 || again.Outside() != first.Outside() {
		t.Errorf("port %d became %d, and the router has %v", first.Outside(), again.Outside(), m.forwards)
	}
}

func TestARenewalKeepsItsPortIfADeletionIsSlowOrUnconfirmed(t *testing.T) {
	for _, slow := range []bool{true, false} {
		t.Run(fmt.Sprint(slow), func(t *testing.T) {
			t.Parallel()
			m := newMock(t, "UPnP", netip.Addr.String)
			m.noRepeats.Store(true)
			mapping, _, _ := keep(t, m)
			if m.losesDeletionAnswer.Store(!slow); slow {
				m.deleting.Store(int64(1500 * time.Millisecond))
			}
			renewed, _, err := mapping.Renew(t.Context(), mapping.Outside)
			m.mu.Lock()
			defer m.mu.Unlock()
			if err != nil || renewed != mapping.Outside() || len(m.forwards) != 1 || m.forwards[renewed] == "" {
				t.Errorf("port %d became %d, with the error %v, and the router has %v", mapping.Outside(), renewed, err, m.forwards)
			}
		})
	}
}

func TestWhereARouterNamesNoOwnerStrangersTellWhoseAPortIs(t *testing.T) {
	for _, reached := range []bool{true, false} {
		t.Run(fmt.Sprint(reached), func(t *testing.T) {
			t.Parallel()
			m := newMock(t, "UPnP", netip.Addr.String)
			m.noRepeats.Store(true)
			m.namesNoOwner.Store(true)
			mapping, _, _ := keep(t, m)
			first, at := mapping.Outside(), mapping.Outside
			if !reached {
				m.set(first, "a neighbour's", true)
				at = func() uint16 { return 0 }
			}
			renewed, release, err := mapping.Renew(t.Context(), at)
			if err != nil || release() != nil {
				t.Fatal(err)
			}
			m.mu.Lock()
			defer m.mu.Unlock()
			if _, left := m.forwards[first]; (renewed == first) != reached || left == reached {
				t.Errorf("port %d became %d, and after a stop the router has %v", first, renewed, m.forwards)
			}
		})
	}
}
