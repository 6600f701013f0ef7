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
	stopFile    = "stop"
	markPrefix  = "reached-"
)

const lookEvery = 250 * time.Millisecond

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

// MarkStart forgets why a machine stopped before.
func MarkStart(dir string) error {
	return errors.Join(disk.IgnoreMissing(os.Remove(filepath.Join(dir, failureFile))), disk.IgnoreMissing(os.Remove(filepath.Join(dir, stopFile))))
}

// MarkEnd notes why a machine has stopped, unless failure is nil. It must come before its history is closed.
func MarkEnd(dir string, failure error) error {
	if failure == nil {
		return nil
	}
	return write(dir, failureFile, failure.Error())
}

// ErrKilled is the [Failure] of a machine that could not say why it stopped.
var ErrKilled = errors.New("the machine's process was killed")

// Failure returns why a machine has stopped short of its sweep, or nil.
func Failure(dir string) error {
	over := ended(dir) // first, since a machine leaves its marks before it ends
	if why, err := os.ReadFile(filepath.Join(dir, failureFile)); err == nil {
		return fmt.Errorf("the machine has stopped: %s", why)
	}
	if over && !exists(dir, markPrefix+string(record.Swept)) {
		return ErrKilled
	}
	return nil
}

func exists(dir, name string) bool {
	_, err := os.Stat(filepath.Join(dir, name))
	return err == nil
}

// Stop has a machine write its profiles and end, and waits for that.
func Stop(ctx context.Context, dir string) error {
	if !exists(dir, fmt.Sprintf(lifeName, 0)) {
		return fmt.Errorf("no machine has started in %s", dir)
	}
	err := write(dir, stopFile, "")
	for err == nil && !ended(dir) {
		err = beat.Sleep(ctx, lookEvery)
	}
	return err
}

// MustStop reports whether [Stop] has been called since [MarkStart].
func MustStop(dir string) bool { return exists(dir, stopFile) }

// Await returns once a machine has reached a milestone, or has failed.
func Await(ctx context.Context, dir string, m record.Milestone) error {
	all := record.Milestones()
	if !slices.Contains(all, m) {
		return fmt.Errorf("the milestone %q is not one of %v", m, all)
	}
	for {
		failure := Failure(dir)
		if exists(dir, markPrefix+string(m)) {
			return nil
		} else if failure != nil {
			return failure
		}
		if err := beat.Sleep(ctx, lookEvery); err != nil {
			return fmt.Errorf("the machine is not %s yet: %w", m, err)
		}
	}
}
