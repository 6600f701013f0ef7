// Package surface tries the documented commands, errors and limits one by one, on a devnet where half of the
// peers are dishonest.
package surface

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/larchain/tracewell/test/system/drive"
	"github.com/larchain/tracewell/test/system/machine"
)

const blocks = 40

type peer struct {
	ID, Addr, Dir, HTTP, Behaviour string
	PID                            int
	Command                        []string
}

// A manifest is devnet.json.
type manifest struct {
	Root       string
	RPC        drive.Node
	Archive    drive.Node `json:"archive_rpc"`
	ArchivePID int        `json:"archive_pid"`
	BridgePID  int        `json:"bridge_pid"`
	GatewayPID int        `json:"gateway_pid"`
	SampleTx   string     `json:"sample_tx"`
	Peers      []peer
}

// A trial is a running devnet. Its folder is the working directory.
type trial struct {
	drive.Setup
	manifest
	devnet *machine.Process
	honest []peer
	sample string // the digest of the sample transaction's call trace
}

// Run records a probe for each behaviour. An error means that there was no devnet to try.
func Run(ctx context.Context, c drive.Setup) error {
	t := &trial{Setup: c}
	if err := errors.Join(os.Chdir(c.Work), os.Setenv("XDG_CACHE_HOME", filepath.Join(c.Work, "cache")), t.startDevnet(ctx)); err != nil {
		return err
	}
	// The groups of a step run side by side. Later steps change the chain, and then take the network apart.
	for _, step := range [][]func(context.Context){
		{
			t.commands, t.reports, t.rootFiles, t.stateFolder, t.evidence, t.batches,
			t.methods, t.rpcErrors, t.rpcLimits, t.extras, t.allowedCallers, t.bridges, t.datagrams,
		},
		{t.forkedRoot, t.ownContracts},
		{t.withoutSource, t.silentBootstrap, t.quietJournals},
		{t.withoutBootstrap},
		{t.shrink, t.retire},
		{t.withoutPeers},
		{t.restart},
	} {
		var wg sync.WaitGroup
		for _, group := range step {
			wg.Go(func() { group(ctx) })
		}
		wg.Wait()
	}
	return ctx.Err()
}

func (t *trial) devnetArgs(seed uint64) []string {
	return strings.Fields(fmt.Sprintf("devnet --dir net --peers 20 --blocks %d --block-interval 0 --seed %d --dishonest %s",
		blocks, seed, "junk=0.2,stall=0.1,drip=0.05,deny=0.05,misroute=0.05,forget=0.05"))
}

func (t *trial) startDevnet(ctx context.Context) (err error) {
	if t.devnet, err = t.Program.Start(filepath.Join(t.Out, "devnet.log"), t.devnetArgs(t.Seed)...); err != nil {
		return err
	}
	var text []byte
	if err := drive.Await(ctx, 5*time.Minute, func() (err error) {
		text, err = os.ReadFile("net/devnet.json")
		return err
	}); err != nil {
		return err
	}
	if err := json.Unmarshal(text, &t.manifest); err != nil {
		return err
	}
	for _, p := range t.Peers {
		if p.Behaviour == "honest" {
			t.honest = append(t.honest, p)
		}
	}
	if len(t.honest) != 10 {
		return fmt.Errorf("%d of 20 peers are honest, not half", len(t.honest))
	}
	t.sample, err = t.Archive.Reference(ctx, callTrace(t.SampleTx))
	return err
}

func callTrace(hash string) drive.Call {
	return drive.NewCall("debug_traceTransaction", hash, drive.Tracer("callTracer"))
}

func (t *trial) rand() *rand.Rand { return rand.New(rand.NewPCG(t.Seed, 0)) }

// expect records a probe that holds, or else has the given problem.
func (t *trial) expect(name string, holds bool, problem ...any) {
	if holds {
		t.Log.Probe(name, nil)
	} else {
		t.Log.Probe(name, errors.New(strings.TrimSpace(fmt.Sprintln(append([]any{"got"}, problem...)...))))
	}
}

// ready records a failure to set a probe up, and reports whether there was none.
func (t *trial) ready(errs ...error) bool {
	err := errors.Join(errs...)
	if err != nil {
		t.Log.Probe("setting up", err)
	}
	return err == nil
}

// file writes a file, and gives its name.
func (t *trial) file(name, content string) string {
	t.ready(os.WriteFile(name, []byte(content), 0o644))
	return name
}

func (t *trial) read(name string) string {
	content, err := os.ReadFile(name)
	t.ready(err)
	return string(content)
}

// run runs a command line, in which ROOT and TX stand for the root file and the sample transaction.
func (t *trial) run(ctx context.Context, line string, more ...string) drive.Result {
	line = strings.NewReplacer("ROOT", t.Root, "TX", t.SampleTx).Replace(line)
	return t.Program.Run(ctx, append(strings.Fields(line), more...)...)
}

// failed reports whether a command ended with a code, with no output, and with a message but no crash.
func failed(r drive.Result, code int, says string) bool {
	return r.Code == code && r.Stdout == "" && r.Stderr != "" && strings.Contains(r.Stderr, says) && !strings.Contains(r.Stderr, "goroutine ")
}

// fails expects a command line to fail with a code and a message.
func (t *trial) fails(ctx context.Context, line string, code int, says string) {
	r := t.run(ctx, line)
	t.expect(fmt.Sprintf("%q exits with %d and says %q", line, code, says), failed(r, code, says), r)
}

// traces expects a command line to print the sample transaction's trace.
func (t *trial) traces(ctx context.Context, name, line string, more ...string) {
	r := t.run(ctx, line, more...)
	t.expect(name, r.Outcome().Digest == t.sample, r)
}
