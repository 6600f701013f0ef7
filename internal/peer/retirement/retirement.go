// Package retirement lets one process ask a running peer to hand its data over
// and stop.
//
// They talk through a file in the peer's folder. So whoever may write there
// may retire the peer, no port is needed, and a peer that is restarted half-way
// carries on. The file is empty when it is a request, then holds the number of
// shards left, and in the end the word "done". A second file says what the peer waits for.
//
// A full disk may refuse a new file, and the peer may be unable to change another user's. So the
// peer keeps an empty one ready, the blank, which becomes the request by a change of name.
package retirement

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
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
	obstacleFile = "retire-waits"
	blankFile    = "retire-blank"
	done         = "done"
	// A file of doneSize bytes means the same. To lengthen a file takes no room on a full disk.
	doneSize = 64
	// idlePoll is how often a peer looks for a request, and busyPoll how often
	// progress is written and read.
	idlePoll = 5 * time.Second
	busyPoll = 500 * time.Millisecond
)

// ErrNotRunning says that a request waits for a peer that is not running.
var ErrNotRunning = errors.New("the peer is not running: start it, and it will hand its data over and stop")

// Progress is how far a retirement is.
type Progress struct {
	// Left counts the shards that others have yet to prove. It rises if holders are lost.
	Left int
	// Obstacle says what the peer waits for, or is empty.
	Obstacle string
}

func read(dir, name string) (string, error) {
	text, err := os.ReadFile(filepath.Join(dir, name))
	if name == File && len(text) == doneSize {
		return done, err
	}
	return strings.TrimSpace(string(text)), err
}

// Done reports whether the peer in dir has handed everything over.
func Done(dir string) bool {
	state, _ := read(dir, File)
	return state == done
}

// Request asks the peer in dir to retire, and waits until it has. It passes on
// the progress. The request stands if ctx ends first.
func Request(ctx context.Context, dir string, report func(Progress)) error {
	if err := ask(dir); err != nil {
		return err
	}
	for {
		// A peer writes "done" before it lets go of the folder.
		held, err := disk.Held(dir)
		if err != nil {
			return err
		}
		state, err := read(dir, File)
		if left, err := strconv.Atoi(state); err == nil {
			obstacle, _ := read(dir, obstacleFile) // it only explains
			report(Progress{left, obstacle})
		}
		switch {
		case err != nil:
			return err
		case state == done:
			report(Progress{})
			return nil
		case !held:
			return ErrNotRunning
		}
		if err := beat.Sleep(ctx, busyPoll); err != nil {
			return err
		}
	}
}

// ask leaves a request in a folder, unless there is one.
func ask(dir string) error {
	request := filepath.Join(dir, File)
	f, err := os.OpenFile(request, os.O_WRONLY|os.O_CREATE, 0o644)
	if err == nil {
		return f.Close()
	}
	if _, missing := os.Lstat(request); errors.Is(missing, fs.ErrNotExist) && os.Rename(filepath.Join(dir, blankFile), request) == nil {
		return nil
	}
	return err
}

// awaitRequest keeps the blank ready until there is a request, and then puts it in that one's place.
func awaitRequest(ctx context.Context, fsys disk.FS) error {
	// Only a full disk has need of the blank, so nothing waits for it.
	for {
		if _, err := fsys.Size(blankFile); err != nil {
			_ = disk.Replace(fsys, blankFile, nil)
		}
		if _, err := fsys.Size(File); err == nil {
			_ = fsys.Rename(blankFile, File)
			return nil
		}
		if err := beat.Sleep(ctx, idlePoll); err != nil {
			return err
		}
	}
}

// Await waits for a request in a peer's folder, and then calls retire, while it
// passes on what progress says. It returns nil only once retire has.
func Await(ctx context.Context, fsys disk.FS, retire func(context.Context) error, progress func() Progress) error {
	if err := awaitRequest(ctx, fsys); err != nil {
		return err
	}
	result := make(chan error)
	go func() { result <- retire(ctx) }()
	defer fsys.Remove(obstacleFile) //nolint:errcheck // the next retirement replaces it
	for written := (Progress{Left: -1}); ; {
		// A disk too full to take the progress is a good reason to go on retiring.
		now := progress()
		if (now.Obstacle != written.Obstacle || written.Left < 0) && disk.Replace(fsys, obstacleFile, fmt.Appendln(nil, now.Obstacle)) == nil {
			written.Obstacle = now.Obstacle
		}
		if now.Left != written.Left && disk.Replace(fsys, File, fmt.Appendln(nil, now.Left)) == nil {
			written.Left = now.Left
		}
		select {
		case err := <-result:
			if err != nil {
				return err
			}
			return markDone(fsys)
		case <-time.After(busyPoll):
		}
	}
}

func markDone(fsys disk.FS) error {
	if disk.Replace(fsys, File, fmt.Appendln(nil, done)) == nil {
		return nil
	}
	if err := fsys.Truncate(File, doneSize); err != nil {
		return fmt.Errorf("others hold the peer's data, but that cannot be noted in its folder: %w", err)
	}
	return fsys.Sync(File)
}
