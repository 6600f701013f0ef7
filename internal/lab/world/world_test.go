package world

import (
	"bytes"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"testing"

	"github.com/larchain/tracewell/internal/lab/plan"
)

func TestOnlyAPlansAddressesLeaveTheProcess(t *testing.T) {
	l := loopback{Base: firstBase}
	for _, addr := range []netip.AddrPort{plan.BridgeAddr(), plan.ClientAddr(70_000), plan.DeadAddr(9)} {
		outside, ok := l.outward(addr)
		if back, _ := l.inward(outside); !ok || !outside.Addr().IsLoopback() || back != addr {
			t.Errorf("%v goes to %v, and comes back as %v", addr, outside, back)
		}
	}
	for _, text := range []string{"192.0.2.1:1", "127.0.0.1:1", "10.1.0.1:0", "10.1.0.1:5000", "[2001:db8::1]:1"} {
		if outside, ok := l.outward(netip.MustParseAddrPort(text)); ok {
			t.Errorf("%s would be sent to %v", text, outside)
		}
	}
}

func TestAFolderIsCorruptedAndRestored(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "0")
	f, file, zeros := folder(dir), filepath.Join(dir, "data"), make([]byte, 1<<16)
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	changed := func() int {
		data, err := os.ReadFile(file)
		must(err)
		return len(zeros) - bytes.Count(data, zeros[:1])
	}
	must(f.Restore())
	must(os.WriteFile(file, zeros, 0o600))
	must(f.Snapshot())
	if must(f.Corrupt(rand.New(rand.NewPCG(1, 1)), 16)); changed() != 16 {
		t.Errorf("%d bytes changed, want 16", changed())
	}
	if must(f.Restore()); changed() != 0 {
		t.Errorf("%d bytes differ from the snapshot", changed())
	}
}
