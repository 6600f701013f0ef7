package merge

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/larchain/tracewell/internal/lab/record"
)

// A machine's folder has a history for each of its lives.
const lifeName, lifePattern = "life-%04d.jsonl", "life-*.jsonl"

// NewLife creates the history of a machine's next start. Each start has its
// own, so that a line torn by a crash ends a file. The file is locked until it is closed or the process ends.
func NewLife(dir string) (*os.File, error) {
	lives, err := filepath.Glob(filepath.Join(dir, lifePattern))
	if err != nil {
		return nil, err
	}
	file, err := os.CreateTemp(dir, "new")
	if err != nil {
		return nil, err
	}
	if err = syscall.Flock(int(file.Fd()), syscall.LOCK_EX); err == nil {
		err = os.Rename(file.Name(), filepath.Join(dir, fmt.Sprintf(lifeName, len(lives))))
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// ended reports whether a machine has started, and no longer runs.
func ended(dir string) bool {
	lives, _ := filepath.Glob(filepath.Join(dir, lifePattern))
	if len(lives) == 0 {
		return false
	}
	file, err := os.Open(lives[len(lives)-1])
	if err != nil {
		return false
	}
	defer file.Close()
	return syscall.Flock(int(file.Fd()), syscall.LOCK_SH|syscall.LOCK_NB) == nil
}

// Collect reads a machine's folder, whether the machine runs, has finished or has crashed.
func Collect(dir string) (*Record, error) {
	lives, globErr := filepath.Glob(filepath.Join(dir, lifePattern))
	start, err := Start(dir, record.TrafficStage)
	if err := errors.Join(globErr, err); err != nil {
		return nil, err
	}
	r := &Record{Version: record.Version, Started: !start.IsZero(), Killed: errors.Is(Failure(dir), ErrKilled)}
	if !r.Started {
		start = time.Now()
	}
	for _, path := range lives {
		if err := r.addLife(path, start); err != nil {
			return nil, err
		}
	}
	r.finishTables()
	return r, nil
}

// addLife adds a history, with its times counted from zero.
func (r *Record) addLife(path string, zero time.Time) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	var shift record.MS
	for e, err := range record.Read(file) {
		if err != nil { // the last line is torn, or being written
			break
		}
		if e.Machine != nil {
			shift, e.Machine.Zero = record.Millis(time.UnixMilli(e.Machine.Zero).Sub(zero)), zero.UnixMilli()
			r.Machine, r.Lives = *e.Machine, r.Lives+1
		}
		if e.At += shift; e.Request != nil {
			e.Request.Due, e.Request.Sent = e.Request.Due+shift, e.Request.Sent+shift
		}
		r.add(e)
	}
	return file.Close()
}
