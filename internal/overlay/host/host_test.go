package host

import (
	"bytes"
	"errors"
	"log/slog"
	"net/netip"
	"runtime"
	"runtime/metrics"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/overlay/transport"
)

func TestBandwidth(t *testing.T) {
	const refused = -1
	for text, want := range map[string]Bandwidth{
		"10Mbit/s": 1_250_000, "10 Mbps": 1_250_000, "10mbit": 1_250_000, "10 Mb/s": 1_250_000, "10MBit/s": 1_250_000,
		"2MB/s": 2e6, " 2 MB\r\n": 2e6, "2MBps": 2e6, "500KiB": 512_000, "0": 0,
		"": refused, "10": refused, "10M": refused, "10mb": refused, "1.2.3MB": refused, "5kbit": refused, "fast": refused,
	} {
		got := Bandwidth(refused)
		if err := got.UnmarshalText([]byte(text)); got != want || (err != nil) != (want == refused) {
			t.Errorf("%q = %d, %v; want %d", text, got, err, want)
		}
	}
}

func TestParseAdvertised(t *testing.T) {
	for text, want := range map[string]string{
		"127.0.0.9": "127.0.0.9:7", "127.0.0.9:80\r\n": "127.0.0.9:80", "::1": "[::1]:7", "[::1]": "[::1]:7", "[::1]:80": "[::1]:80",
		"::ffff:127.0.0.9": "127.0.0.9:7", "0.0.0.0": "", ":80": "", "127.0.0.9:0": "", "127.0.0.9:70000": "",
		"localhost:80": "localhost:80", "my-peer.example.": "my-peer.example.:7", "127.0.0.300": "", "http://peer.example": "", "a b": "", "fe80::1%lo": "",
	} {
		if got, err := ParseAdvertised(text, 7); (err != nil) != (want == "") || err == nil && string(got) != want {
			t.Errorf("%q = %v, %v; want %q", text, got, err, want)
		}
	}
}

func TestOneOfANamesAddressesIsAdvertised(t *testing.T) {
	var contacts []transport.Contact
	for _, addr := range []string{"[2001:db8::7]:1", "192.0.2.9:1", "0.0.0.0:1", "192.0.2.7:1"} {
		contacts = append(contacts, transport.Contact{Addr: netip.MustParseAddrPort(addr)})
	}
	for bound, want := range map[string]string{"::": "192.0.2.7:1", "10.0.0.1": "192.0.2.7:1", "2001:db8::1": "[2001:db8::7]:1"} {
		if got := choose(slices.Clone(contacts), netip.MustParseAddr(bound)); got.String() != want {
			t.Errorf("a peer on %s advertises %v", bound, got)
		}
	}
	local := Advertised("localhost:80")
	if !local.Await(t.Context(), netip.IPv6Unspecified()) || !local.Addr(netip.IPv6Unspecified()).Addr().IsLoopback() {
		t.Errorf("localhost is %v", local.Addr(netip.IPv6Unspecified()))
	}
}

func TestListenNamesTheCause(t *testing.T) {
	conn, err := ListenUDP(t.Context(), "--listen", "127.0.0.1:0", slog.Default())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	for addr, want := range map[string]string{conn.LocalAddr().String(): "already in use", "7847": "write HOST:PORT", "::1:7847": "[::1]:7847"} {
		if _, err := ListenUDP(t.Context(), "--listen", addr, slog.Default()); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: %v, want %q", addr, err, want)
		}
	}
}

func TestListenWaitsForALateAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log bytes.Buffer
		up := time.Now().Add(time.Hour)
		_, err := listen(t.Context(), "--listen", "127.0.0.9:7", slog.New(slog.NewTextHandler(&log, nil)), func(string) (struct{}, error) {
			if time.Now().Before(up) {
				return struct{}{}, errors.Join(syscall.EADDRNOTAVAIL)
			}
			return struct{}{}, nil
		})
		if err != nil || time.Since(up) > 2*time.Second || strings.Count(log.String(), "Waiting") != 1 {
			t.Errorf("listen = %v after %v, and logged %q", err, time.Since(up), &log)
		}
	})
}

func TestTheCollectorFollowsTheHeap(t *testing.T) {
	t.Setenv("GOGC", "")
	TuneRuntime()
	settlesAt := func(want uint64) {
		t.Helper()
		percent := []metrics.Sample{{Name: "/gc/gogc:percent"}}
		for range 1000 {
			runtime.GC()
			if metrics.Read(percent); percent[0].Value.Uint64() == want {
				return
			}
		}
		t.Errorf("GOGC stays at %d, want %d", percent[0].Value.Uint64(), want)
	}
	burst := make([]byte, 40<<20)
	settlesAt(30)
	runtime.KeepAlive(burst)
	settlesAt(500)
}

func TestOnlyABusyProcessGetsMoreGarbage(t *testing.T) {
	for _, c := range []struct {
		live, want uint64
		gap        time.Duration
	}{{2 << 20, 4 << 20, time.Minute}, {8 << 20, 6 << 20, time.Minute}, {8 << 20, 14 << 20, 0}, {40 << 20, 4 << 20, 0}, {17 << 20, 5 << 20, time.Minute},
		{8 << 20, 8 << 20, 30 * time.Second}, {8 << 20, 14 << 20, 10 * time.Second}} {
		if got := garbageFor(usualMemory, c.live, 9<<20, 4<<20, c.gap); got != c.want {
			t.Errorf("%+v: %d", c, got)
		}
	}
}

func TestALargeNetworkLeavesRoomForGarbage(t *testing.T) {
	const live, beside = 16 << 20, 11 << 20
	for _, c := range []struct {
		peers int64
		want  uint64 // MiB
	}{{0, 4}, {smallNetwork, 4}, {2000, 12}, {20000, 20}, {1 << 20, 20}} {
		if got := garbageFor(memoryFor(c.peers), live, beside, minGarbage, time.Second); got>>20 != c.want {
			t.Errorf("%+v: %d", c, got)
		}
		if got := garbageFor(memoryFor(c.peers), 40<<20, beside, minGarbage, time.Second); got != minGarbage {
			t.Errorf("%+v: a burst gets %d", c, got)
		}
	}
}

// A limit that a crowd's stacks had used up would make the collector run without pause.
func TestTheMemoryLimitLeavesRoomBesideStacks(t *testing.T) {
	const goroutines, frame = 400, 100 << 10
	var deep, ended sync.WaitGroup
	leave := make(chan struct{})
	deep.Add(goroutines)
	for i := range goroutines {
		ended.Go(func() {
			var onStack [frame]byte
			onStack[i] = 1
			deep.Done()
			<-leave
			if !slices.Contains(onStack[:], 1) {
				t.Error("a stack lost its byte")
			}
		})
	}
	deep.Wait()
	runtime.GC()
	live, beside := memoryInUse()
	if room := memoryLimit(live+quietGarbage, beside) - int64(live) - goroutines*frame; room < 6<<20 {
		t.Errorf("the limit leaves %d bytes beside the live heap and the stacks", room)
	}
	close(leave)
	ended.Wait()
}
