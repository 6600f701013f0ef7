package merge

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/larchain/tracewell/internal/lab/record"
)

// A machine's folder has a history for each of its lives, and the time at which the traffic begins.
const (
	lifePattern = "life-*.jsonl"
	startFile   = "start"
)

// NewLife creates the history of a machine's next start. Each start has its
// own, so that a line torn by a crash ends a file.
func NewLife(dir string) (*os.File, error) {
	lives, err := filepath.Glob(filepath.Join(dir, lifePattern))
	if err != nil {
		return nil, err
	}
	return os.Create(filepath.Join(dir, fmt.Sprintf("life-%04d.jsonl", len(lives))))
}

// SetStart durably tells a machine, running or not, when the traffic begins. That is decided once.
func SetStart(dir string, start time.Time) error {
	if earlier, err := Start(dir); err != nil || earlier.Equal(start) {
		return err
	} else if !earlier.IsZero() {
		return fmt.Errorf("the traffic was already set to begin at %s", earlier.Format(time.RFC3339))
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	file, err := os.CreateTemp(dir, startFile)
	if err != nil {
		return err
	}
	_, err = file.WriteString(start.Format(time.RFC3339Nano))
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), filepath.Join(dir, startFile))
}

// Start returns what [SetStart] was given, or the zero time.
func Start(dir string) (time.Time, error) {
	text, err := os.ReadFile(filepath.Join(dir, startFile))
	if errors.Is(err, fs.ErrNotExist) {
		return time.Time{}, nil
	} else if err != nil {
		return time.Time{}, err
	}
	return time.Parse(time.RFC3339Nano, string(text))
}

// Collect reads a machine's folder, whether the machine runs, has finished or has crashed.
func Collect(dir string) (*Record, error) {
	lives, globErr := filepath.Glob(filepath.Join(dir, lifePattern))
	start, err := Start(dir)
	if err := errors.Join(globErr, err); err != nil {
		return nil, err
	}
	r := &Record{Version: record.Version, Started: !start.IsZero()}
	if !r.Started {
		start = time.Now()
	}
	for _, path := range lives {
		if err := r.addLife(path, start); err != nil {
			return nil, err
		}
	}
	for _, column := range [][]int64{r.Answers[answerID], r.Stored[storedBlock], r.Stored[storedSecond]} {
		for i := len(column) - 1; i > 0; i-- {
			column[i] -= column[i-1]
		}
	}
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
