// Package retirement lets one process ask a running peer to hand its data over
// and stop.
//
// They talk through a file in the peer's folder. So whoever may write there
// may retire the peer, no port is needed, and a peer that is restarted half-way
// carries on. The file is empty when it is a request, then holds the number of
// shards left, and in the end the word "done".
package retirement

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/storage/disk"
)

// File is the name of the file. Removing it while the peer is stopped cancels
// the retirement.
const File = "retire"

const (
	done = "done"
	// idlePoll is how often a peer looks for a request, and busyPoll how often
	// progress is written and read.
	idlePoll = 5 * time.Second
	busyPoll = 500 * time.Millisecond
)

// ErrNotRunning says that a request waits for a peer that is not running.
var ErrNotRunning = errors.New("the peer is not running: start it, and it will hand its data over and stop")

func read(dir string) (string, error) {
	text, err := os.ReadFile(filepath.Join(dir, File))
	return strings.TrimSpace(string(text)), err
}

// Done reports whether the peer in dir has handed everything over.
func Done(dir string) bool {
	state, _ := read(dir)
	return state == done
}

// Request asks the peer in dir to retire, and waits until it has. It passes on
// the number of shards left. The request stands if ctx ends first.
func Request(ctx context.Context, dir string, report func(left int)) error {
	f, err := os.OpenFile(filepath.Join(dir, File), os.O_WRONLY|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	if err := f.Close(); err != nil {
		return err
	}
	for {
		// A peer writes "done" before it lets go of the folder.
		held, err := disk.Held(dir)
		if err != nil {
			return err
		}
		state, err := read(dir)
		if left, err := strconv.Atoi(state); err == nil {
			report(left)
		}
		switch {
		case err != nil:
			return err
		case state == done:
			report(0)
			return nil
		case !held:
			return ErrNotRunning
		}
		if err := beat.Sleep(ctx, busyPoll); err != nil {
			return err
		}
	}
}

// Await waits for a request in a peer's folder, and then calls retire, while it
// passes on what shardsLeft says. It returns nil only once retire has.
func Await(ctx context.Context, fsys disk.FS, retire func(context.Context) error, shardsLeft func() int) error {
	for {
		if _, err := fsys.Size(File); err == nil {
			break
		}
		if err := beat.Sleep(ctx, idlePoll); err != nil {
			return err
		}
	}
	result := make(chan error)
	go func() { result <- retire(ctx) }()
	for written := -1; ; {
		// A disk too full to take the progress is a good reason to go on retiring.
		if left := shardsLeft(); left != written && disk.Replace(fsys, File, fmt.Appendln(nil, left)) == nil {
			written = left
		}
		select {
		case err := <-result:
			if err != nil {
				return err
			}
			return disk.Replace(fsys, File, fmt.Appendln(nil, done))
		case <-time.After(busyPoll):
		}
	}
}
