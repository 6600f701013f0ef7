package world

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestCountersAreKeptOnlyWhileProfiling(t *testing.T) {
	var p profile
	dir, taken := t.TempDir(), 0
	note := func() { p.noteCounters(func() any { taken++; return taken }, slog.Default()) }
	note()
	if err := p.restart(filepath.Join(dir, "load")); err != nil {
		t.Skip("the test itself is being profiled:", err)
	}
	note()
	note()
	if err := p.restart(""); err != nil {
		t.Fatal(err)
	}
	note()
	text, err := os.ReadFile(p.counters)
	if err != nil || taken != 2 || strings.Count(string(text), "\n") != 2 || !strings.Contains(string(text), `"counters":2}`) {
		t.Fatalf("after %d measurements, the file has %q: %v", taken, text, err)
	}
}
