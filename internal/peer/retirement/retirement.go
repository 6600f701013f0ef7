// Package retirement lets one process ask a running peer to hand its data over
// and stop.
//
// They talk through a file in the peer's folder. So whoever may write there
// may retire the peer, no port is needed, and a peer that is restarted half-way
// carries on. The file is empty when it is a request, then holds the number of
// shards left, and in the end the word "done", with a line for each thing that was given up.
// A second file says what the peer waits for. A third, if it is there, lets it give up what it cannot read.
//
// A full disk may refuse a new file, and the peer may be unable to change another user's. So the
// peer keeps an empty one ready, the blank, which becomes the request by a change of name, and another for the third file.
package retirement

import (
	"bytes"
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
	abandonFile  = "retire-abandon"
	// keepFile is the blank of abandonFile.
	keepFile = "retire-keep"
	done     = "done"
	// To lengthen a file takes no room on a full disk. So one that is padded with zeros to doneSize
	// bytes means "done" too, and to abandonedSize bytes that data was also given up.
	doneSize, abandonedSize = 64, 65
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

// A Peer is one that can retire.
type Peer interface {
	// Retire returns nil once others hold all its data, but for what Abandoned then describes.
	Retire(context.Context) error
	Progress() Progress
	// SetAbandon says whether it may give up what is missing or unreadable.
	SetAbandon(bool)
	Abandoned() []string
}

// read returns the lines of a file, of which there is at least one.
func read(dir, name string) ([]string, error) {
	text, err := os.ReadFile(filepath.Join(dir, name))
	switch padded := bytes.HasSuffix(text, []byte{0}); {
	case padded && len(text) == doneSize:
		return []string{done}, err
	case padded && len(text) == abandonedSize:
		return append([]string{done}, readList(dir)...), err
	}
	return strings.Split(strings.TrimSpace(string(text)), "\n"), err
}

// Done reports whether the peer in dir has retired.
func Done(dir string) bool {
	state, _ := read(dir, File)
	return state[0] == done
}

// Request asks the peer in dir to retire, waits until it has, and returns what it gave up. It passes
// on the progress. The request stands if ctx ends first, and so does abandon until the next request.
func Request(ctx context.Context, dir string, abandon bool, report func(Progress)) (abandoned []string, err error) {
	if err := allow(dir, abandon); err != nil {
		return nil, err
	}
	if err := create(filepath.Join(dir, File), filepath.Join(dir, blankFile)); err != nil {
		return nil, err
	}
	for {
		// A peer writes "done" before it lets go of the folder.
		held, err := disk.Held(dir)
		if err != nil {
			return nil, err
		}
		state, err := read(dir, File)
		if left, err := strconv.Atoi(state[0]); err == nil {
			obstacle, _ := read(dir, obstacleFile) // it only explains
			report(Progress{left, obstacle[0]})
		}
		switch {
		case err != nil:
			return nil, err
		case state[0] == done:
			report(Progress{})
			return state[1:], nil
		case !held:
			return nil, ErrNotRunning
		}
		if err := beat.Sleep(ctx, busyPoll); err != nil {
			return nil, err
		}
	}
}

// allow gives or withdraws leave to abandon data.
func allow(dir string, abandon bool) error {
	path, blank := filepath.Join(dir, abandonFile), filepath.Join(dir, keepFile)
	if abandon {
		return create(path, blank)
	}
	_ = os.Rename(path, blank) // for the next time
	return disk.IgnoreMissing(os.Remove(path))
}

// create makes an empty file, unless there is one. If the disk refuses, it takes the blank.
func create(path, blank string) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o644)
	if err == nil {
		return f.Close()
	}
	if _, missing := os.Lstat(path); errors.Is(missing, fs.ErrNotExist) && os.Rename(blank, path) == nil {
		return nil
	}
	return err
}

// awaitRequest keeps the blank ready until there is a request, and then puts it in that one's place.
func awaitRequest(ctx context.Context, fsys disk.FS) error {
	// Only a full disk has need of the blank, so nothing waits for it.
	for {
		reserveList(fsys)
		for _, blank := range []string{blankFile, keepFile} {
			if _, err := fsys.Size(blank); err != nil {
				_ = disk.Replace(fsys, blank, nil)
			}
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

// Await waits for a request in a peer's folder, and then has the peer retire, while it
// passes on the progress. It returns nil only once [Peer.Retire] has.
func Await(ctx context.Context, fsys disk.FS, p Peer) error {
	if err := awaitRequest(ctx, fsys); err != nil {
		return err
	}
	result := make(chan error)
	go func() { result <- p.Retire(ctx) }()
	defer fsys.Remove(obstacleFile) //nolint:errcheck // the next retirement replaces it
	for written := (Progress{Left: -1}); ; {
		_, forbidden := fsys.Size(abandonFile)
		p.SetAbandon(forbidden == nil)
		// A disk too full to take the progress is a good reason to go on retiring.
		now := p.Progress()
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
			return markDone(fsys, p.Abandoned())
		case <-time.After(busyPoll):
		}
	}
}

func markDone(fsys disk.FS, abandoned []string) error {
	if disk.Replace(fsys, File, fmt.Appendln(nil, strings.Join(append([]string{done}, abandoned...), "\n"))) == nil {
		return nil
	}
	size := int64(doneSize)
	if len(abandoned) > 0 {
		size = abandonedSize
		writeList(fsys, abandoned)
	}
	if err := fsys.Truncate(File, size); err != nil {
		return fmt.Errorf("others hold the peer's data, but that cannot be noted in its folder: %w", err)
	}
	return fsys.Sync(File)
}
