package merge

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/lab/record"
	"github.com/larchain/tracewell/internal/storage/disk"
)

// A machine and whoever directs it signal each other with small files in its folder.
const (
	failureFile = "failure"
	markPrefix  = "reached-"
)

// SetStart durably tells a machine, running or not, when a stage begins. That is decided once.
func SetStart(dir string, stage record.Stage, at time.Time) error {
	if earlier, err := Start(dir, stage); err != nil || earlier.Equal(at) {
		return err
	} else if !earlier.IsZero() {
		return fmt.Errorf("the %s stage was already set to begin at %s", stage, earlier.Format(time.RFC3339))
	}
	return write(dir, string(stage), at.Format(time.RFC3339Nano))
}

func write(dir, name, text string) error {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	file, err := os.CreateTemp(dir, "new")
	if err != nil {
		return err
	}
	_, err = file.WriteString(text)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), filepath.Join(dir, name))
}

// Start returns what [SetStart] was given, or the zero time.
func Start(dir string, stage record.Stage) (time.Time, error) {
	text, err := os.ReadFile(filepath.Join(dir, string(stage)))
	if errors.Is(err, fs.ErrNotExist) {
		return time.Time{}, nil
	} else if err != nil {
		return time.Time{}, err
	}
	return time.Parse(time.RFC3339Nano, string(text))
}

// Mark notes that a machine has reached a milestone, for [Await].
func Mark(dir string, m record.Milestone) error { return write(dir, markPrefix+string(m), "") }

// MarkEnd notes why a machine has stopped, or with nil that nothing is wrong.
func MarkEnd(dir string, failure error) error {
	if failure == nil {
		return disk.IgnoreMissing(os.Remove(filepath.Join(dir, failureFile)))
	}
	return write(dir, failureFile, failure.Error())
}

// Await returns once a machine has reached a milestone, or has failed.
func Await(ctx context.Context, dir string, m record.Milestone) error {
	all := record.Milestones()
	if !slices.Contains(all, m) {
		return fmt.Errorf("the milestone %q is not one of %v", m, all)
	}
	for {
		if _, err := os.Stat(filepath.Join(dir, markPrefix+string(m))); err == nil {
			return nil
		}
		if why, err := os.ReadFile(filepath.Join(dir, failureFile)); err == nil {
			return fmt.Errorf("the machine has stopped: %s", why)
		}
		if err := beat.Sleep(ctx, 250*time.Millisecond); err != nil {
			return fmt.Errorf("the machine is not %s yet: %w", m, err)
		}
	}
}
