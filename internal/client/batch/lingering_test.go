package batch

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/client/light/lighttest"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/tracer"
	"github.com/larchain/tracewell/internal/node/archive"
)

// traceAll returns the lines of a run, and checks that each target is reported in its turn.
func traceAll(t *testing.T, backend query.Backend, targets []query.Target) []string {
	t.Helper()
	with, err := tracer.New("callTracer", nil)
	must(t, err)
	var reported []query.Target
	var out bytes.Buffer
	job := Job{Backend: backend, Tracer: with, Parallel: 16, Timeout: 10 * time.Second, Report: func(t query.Target, _ error) { reported = append(reported, t) }}
	must(t, job.Run(t.Context(), List{Targets: slices.Values(targets)}, &out))
	if !slices.Equal(reported, targets) {
		t.Errorf("%d of %d targets were reported, or not in order", len(reported), len(targets))
	}
	return slices.Collect(strings.Lines(out.String()))
}

func TestUnknownHashesNearADeadPeerDelayAListOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sim := netsim.New(netsim.LAN(), 1)
		n, err := lighttest.Start(archive.Config{Seed: 1, Blocks: 10, BlockScale: 0.01, StateScale: 0.01}, lighttest.Simulated(sim, 12))
		must(t, err)
		defer n.Close()
		client, _ := n.NewClient(sim)
		defer client.Close()
		n.Peers[7].Stop()
		targets := make([]query.Target, 1000)
		for i := range targets {
			if targets[i] = query.ByBlock(uint64(i % 10)); i%10 == 0 {
				targets[i] = query.ByHash(larchain.Hash{byte(i / 10), 1})
			}
		}
		began := time.Now()
		if lines := traceAll(t, client, targets); len(lines) != 900 || time.Since(began) > 30*time.Second {
			t.Errorf("%d lines came in %v", len(lines), time.Since(began))
		}
	})
}

// lateHolders finds the block whose number is a hash's first byte, after lingering for as many seconds as its second.
type lateHolders struct{ largeBlocks }

func (*lateHolders) Locate(ctx context.Context, hash larchain.Hash) (query.Position, error) {
	if hash[1] > 0 {
		query.Lingering(ctx)()
	}
	time.Sleep(time.Duration(hash[1]) * time.Second)
	return query.Position{Block: uint64(hash[0]), Index: query.WholeBlock}, nil
}

func TestAHashThatIsFoundLateKeepsItsPlace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var targets []query.Target
		for i := range byte(100) {
			targets = append(targets, query.ByHash(larchain.Hash{1 + i, i % 3 * 4}))
		}
		begins := func(line string, t query.Target) bool { return strings.HasPrefix(line, lineStart(t, "")) }
		if lines := traceAll(t, &lateHolders{}, targets); !slices.EqualFunc(lines, targets, begins) {
			t.Errorf("the lines are %q", lines)
		}
	})
}

func TestTheBlocksOfHashesThatAreFoundLateComeSideBySide(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var targets []query.Target
		for i := range byte(90) {
			targets = append(targets, query.ByHash(larchain.Hash{1 + i, 4}))
		}
		began := time.Now()
		const oneByOne = 90 * 2 * targetLatency
		if lines := traceAll(t, &lateHolders{}, targets); len(lines) != 90 || time.Since(began) > oneByOne/2 {
			t.Errorf("%d lines came in %v", len(lines), time.Since(began))
		}
	})
}
