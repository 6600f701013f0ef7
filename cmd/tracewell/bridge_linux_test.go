package main

import (
	"cmp"
	"fmt"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/bridge"
	"github.com/larchain/tracewell/internal/node/archive"
	"github.com/larchain/tracewell/internal/node/archive/heavy"
	"github.com/larchain/tracewell/internal/proof/history"
)

// BenchmarkLargestBlocks has a bridge store six blocks that each load 500 contracts of 24 KB, on eight
// peers. All are processes of their own. It reports their peak memory, and how long an ordinary block
// right after those waited, and how long a trace of one takes. $TRACEWELL may name another build of the program.
func BenchmarkLargestBlocks(b *testing.B) {
	const peers, large = 8, 6
	check := func(err error) {
		if b.Helper(); err != nil {
			b.Fatal(err)
		}
	}
	for b.Loop() {
		a, err := archive.Open(b.Context(), archive.Config{Seed: 1, Blocks: 1, BlockScale: 0.1, StateScale: 0.01})
		check(err)
		miner := heavy.Miner{Archive: a}
		loads, err := miner.Contracts(500)
		check(err)
		first := a.Tip() + 1
		for range large {
			_, err := miner.Mine(loads)
			check(err)
		}
		check(a.Mine(int(first - 1 - a.Final())))
		dir, source := b.TempDir(), httptest.NewServer(a.Handler())
		addr := func(i int) string { return fmt.Sprintf("127.78.0.%d:7847", i+1) }
		check(os.WriteFile(filepath.Join(dir, "root.json"), a.Root(4, history.ByAddress, []string{addr(0)}).Marshal(), 0o600))
		var programs []*exec.Cmd
		start := func(args ...string) {
			cmd := exec.Command(cmp.Or(os.Getenv("TRACEWELL"), "tracewell"), append(args, "--root", "root.json")...)
			cmd.Dir, programs = dir, append(programs, cmd)
			check(cmd.Start())
			b.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
		}
		for i := range peers {
			start("peer", "--data", fmt.Sprint(i), "--listen", addr(i))
		}
		time.Sleep(5 * time.Second)
		start("bridge", "--data", "bridge", "--source", source.URL, "--from", fmt.Sprint(first-1), "--listen", "127.78.1.1:0")
		await := func(done func(bridge.Progress) bool) {
			for giveUp := time.Now().Add(5 * time.Minute); ; time.Sleep(20 * time.Millisecond) {
				if p, _ := bridge.ReadProgress(filepath.Join(dir, "bridge")); done(p) {
					return
				} else if time.Now().After(giveUp) {
					b.Fatalf("the bridge is at %+v", p)
				}
			}
		}
		await(func(p bridge.Progress) bool { return p.Settled.Has(first - 1) })
		began := time.Now()
		check(a.Mine(large + 1))
		await(func(p bridge.Progress) bool { return p.Stored.Has(first + large) })
		b.ReportMetric(time.Since(began).Seconds(), "ordinary-s")
		await(func(p bridge.Progress) bool {
			return p.Settled.Within(blockset.Through(first, first+large)).Len() > large
		})
		b.ReportMetric(time.Since(began).Seconds(), "all-s")
		began = time.Now()
		start("trace", "--json", "--state", "client", fmt.Sprint(first))
		check(programs[len(programs)-1].Wait())
		b.ReportMetric(time.Since(began).Seconds(), "trace-s")
		programs = programs[:len(programs)-1]
		peaks := map[string]int{}
		for _, cmd := range programs {
			status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", cmd.Process.Pid))
			_, peak, _ := strings.Cut(string(status), "VmHWM:")
			var kib int
			_, err := fmt.Sscan(peak, &kib)
			check(err)
			peaks[cmd.Args[1]] = max(peaks[cmd.Args[1]], kib<<10)
		}
		for program, bytes := range peaks {
			b.ReportMetric(float64(bytes)/1e6, program+"-MB")
		}
		source.Close()
		a.Close()
	}
}
