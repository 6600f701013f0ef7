// Package simruntime changes how Go's runtime runs a testing/synctest bubble, in one build
// and with no change to the installed Go. Programs that users run never have it.
//
// Go moves a bubble's clock to each timer's own nanosecond, so the work of 20,000 peers runs one
// event at a time, and at nearly every step it scans all timers for those that were reset. Here the
// clock moves in whole milliseconds, as coarse as a real timer on Linux, and a reset moves one timer.
package simruntime

import (
	"context"
	_ "embed"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
)

//go:embed runtime.go.txt
var additions string

// An edit puts some code before each place where a file of the runtime has an anchor.
type edit struct {
	file, anchor string
	times        int
	code         string
}

var faster = []edit{
	{"synctest.go", "bubble.now = next\n", 1, "next = simTick(next);"},
	{"time.go", "isSending atomic.Int32\n", 1, "sim simTimer\n"},
	{"time.go", "minWhenModified atomic.Int64\n", 1, "sim simTimers\n"},
	{"time.go", "if min := t.ts.minWhenModified.Load(); ", 1, "t.simNoteReset();"},
	{"time.go", "changed := false\n", 1, "if ts.simMoveReset() { return };"},
	{"time.go", "ts.initHeap()\n", 1, "ts.simNumber();"},
	{"time.go", "i = p\n", 1, "ts.simPlace(i);"},
	{"time.go", "i = c\n", 1, "ts.simPlace(i);"},
	{"time.go", "if i*timerHeapN+1 >= n {", 1, "ts.simPlace(i);"},
	{"time.go", "if heap[i].timer != tw.timer {", 2, "tw.timer.sim.slot = int32(i);"},
	{"time.go", "if wake {\n\t\twakeNetPoller", 2, "wake = wake && !t.isFake;"},
}

// deterministic needs GOMAXPROCS=1. Nothing preempts a goroutine, garbage is
// collected only between steps of the clock, and the runtime's own draws are seeded.
var deterministic = []edit{
	{"proc.go", "n := 0\n\t// Prevent allp", 1, "if true { return 0 };"},
	{"proc.go", "pp.schedtick%61 == 0", 1, "false && "},
	{"mgc.go", "switch t.kind {\n\tcase gcTriggerHeap", 1, "if t.kind != gcTriggerCycle { return false };"},
	{"synctest.go", "systemstack(func() {\n\t\t\t// Clear gp.m.curg", 1, "simCollect();"},
	{"synctest.go", "bubble.now = synctestBaseTime\n", 1, "simDraws = 0;"},
	{"rand.go", "globalRand.state.Init(*seed)\n\tclear", 1, "clear(seed[:]);"},
	{"rand.go", "c := &mp.chacha8\n\tfor", 1, "if getg().bubble != nil { return simRand() };"},
	{"select.go", "pollorder[norder] = pollorder[j]\n", 1, "j = uint32(rand() % uint64(norder+1));"},
	{"time.go", "t.state |= timerHeaped\n", 1, "if t.isFake { t.rand = uint32(rand()) };"},
}

// Overlay writes into dir a file for the go command's -overlay flag, and returns its path.
// If repeatable, the runtime also runs one goroutine at a time, in an order that follows from the program alone.
func Overlay(ctx context.Context, dir string, repeatable bool) (string, error) {
	root, err := exec.CommandContext(ctx, "go", "env", "GOROOT").Output()
	if err != nil {
		return "", fmt.Errorf("finding Go's source: %w", err)
	}
	source := filepath.Join(strings.TrimSpace(string(root)), "src", "runtime")
	edits := faster
	if repeatable {
		edits = slices.Concat(faster, deterministic)
	}
	files := map[string]string{"sim.go": additions}
	for _, e := range edits {
		if files[e.file] == "" {
			text, err := os.ReadFile(filepath.Join(source, e.file))
			if err != nil {
				return "", err
			}
			files[e.file] = string(text)
		}
		if strings.Count(files[e.file], e.anchor) != e.times {
			return "", fmt.Errorf("this Go's runtime/%s has changed at %q: use the version in go.mod, or `go test ./workloads`", e.file, e.anchor)
		}
		files[e.file] = strings.ReplaceAll(files[e.file], e.anchor, e.code+e.anchor)
	}
	replace := map[string]string{}
	for name, text := range files {
		replace[filepath.Join(source, name)] = filepath.Join(dir, name)
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o644); err != nil {
			return "", err
		}
	}
	text, err := json.Marshal(map[string]any{"Replace": replace})
	if err != nil {
		return "", err
	}
	path := filepath.Join(dir, "overlay.json")
	return path, os.WriteFile(path, text, 0o644)
}
