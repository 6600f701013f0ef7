// Package lab runs workloads against the product, and reports whether its
// promises held. docs/lab.md is the manual.
package lab

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"github.com/larchain/tracewell/internal/lab/report"
	"github.com/larchain/tracewell/internal/lab/runner"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/lab/world"
	"github.com/larchain/tracewell/internal/storage/disk"
)

// What a run leaves in its folder.
const (
	HistoryFile = "history.jsonl"
	ReportFile  = "report.json"
	SlowestFile = "slowest.txt"
	dataDir     = "peer-data"
	logsDir     = "peer-logs"
)

// RunProcesses runs a workload on real processes, each started by command,
// which must call [world.ServeChild]. Their data is kept below out during the
// run, and removed after it.
func RunProcesses(ctx context.Context, w *workload.Workload, command []string, out string, log *slog.Logger) (_ *report.Report, err error) {
	folder, err := disk.Open(out) // keeps a second run out
	if err != nil {
		return nil, err
	}
	defer folder.Close()
	data, logs := filepath.Join(out, dataDir), filepath.Join(out, logsDir)
	if err := errors.Join(os.RemoveAll(data), os.RemoveAll(logs)); err != nil {
		return nil, err
	}
	place, err := world.NewReal(realConfig(w, command, out, nil))
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, place.Close(), os.RemoveAll(data)) }()
	return Run(ctx, w, place, out, log)
}

func realConfig(w *workload.Workload, command []string, dir string, machines *world.Machines) world.RealConfig {
	return world.RealConfig{
		Seed: w.Seed, Command: command, DataDir: filepath.Join(dir, dataDir), LogDir: filepath.Join(dir, logsDir), Machines: machines,
		PowerLoss: slices.ContainsFunc(w.Events, func(e workload.Event) bool { return e.Do == workload.PowerLoss }),
	}
}

// Run runs a workload in a world, and writes the history and the report into out.
func Run(ctx context.Context, w *workload.Workload, place world.World, out string, log *slog.Logger) (*report.Report, error) {
	return writeRun(out, func(history *os.File) error { return runner.Run(ctx, w, place, history, log) })
}

// writeRun has a history written into out, and computes its report.
func writeRun(out string, write func(history *os.File) error) (*report.Report, error) {
	reportPath := filepath.Join(out, ReportFile)
	if err := errors.Join(os.MkdirAll(out, 0o755), disk.IgnoreMissing(os.Remove(reportPath))); err != nil {
		return nil, err
	}
	history, err := os.Create(filepath.Join(out, HistoryFile))
	if err != nil {
		return nil, err
	}
	defer history.Close()
	if err := write(history); err != nil {
		return nil, err
	}
	if _, err := history.Seek(0, io.SeekStart); err != nil {
		return nil, err
	}
	r, err := report.Compute(history)
	if err != nil {
		return nil, err
	}
	return r, errors.Join(os.WriteFile(filepath.Join(out, SlowestFile), r.DescribeSlowest(), 0o644), writeJSON(reportPath, r))
}

func writeJSON(path string, v any) error {
	text, err := json.MarshalIndent(v, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(text, '\n'), 0o644)
}
