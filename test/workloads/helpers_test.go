package workloads

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/larchain/tracewell/internal/lab"
	"github.com/larchain/tracewell/internal/lab/workload"
)

func folders(t *testing.T, patterns string) (all []string) {
	t.Helper()
	for pattern := range strings.SplitSeq(patterns, ",") {
		dirs, err := filepath.Glob(pattern)
		if len(dirs) == 0 {
			t.Fatalf("nothing matches %q: %v", pattern, err)
		}
		all = append(all, dirs...)
	}
	return all
}

func load(t *testing.T, dir string) *workload.Workload {
	t.Helper()
	w, err := workload.Load(dir)
	if err != nil {
		t.Fatal(err)
	}
	return w
}

// A verdict is the part of a report.json that tests look at.
type verdict struct {
	Broken          []string `json:"promises_broken"`
	Missed          []string `json:"targets_missed"`
	Checked         int      `json:"checked"`
	InvalidDetected int      `json:"invalid_detected"`
}

func readVerdict(t *testing.T, results string) (v verdict) {
	t.Helper()
	if err := json.Unmarshal(readFile(t, filepath.Join(results, lab.ReportFile)), &v); err != nil {
		t.Fatal(err)
	}
	return v
}

func readFile(t *testing.T, path string) []byte {
	t.Helper()
	data, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func writeFile(t *testing.T, path string, data []byte) string {
	t.Helper()
	if err := os.WriteFile(path, data, 0o644); err != nil {
		t.Fatal(err)
	}
	return path
}

func goTool(t *testing.T, args ...string) {
	t.Helper()
	if output, err := exec.CommandContext(t.Context(), "go", args...).CombinedOutput(); err != nil {
		t.Fatalf("go %v: %v\n%s", args, err, output)
	}
}
