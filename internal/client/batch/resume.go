package batch

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/larchain/tracewell/internal/larchain/query"
)

// Create makes the file for a batch's lines. It never overwrites earlier ones.
func Create(path string) (*os.File, error) {
	if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() && info.Size() > 0 {
		return nil, fmt.Errorf("%s exists; add --resume to carry on with it, or remove it", path)
	}
	return os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o666)
}

// Resume opens the file of an earlier run with the same [Job.Label], to add to it.
// It returns the targets that have a line, and drops a last line that was cut
// short. A file with anything else in it is left as it is.
func Resume(path, label string) (*os.File, map[query.Target]bool, error) {
	f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o666)
	if err != nil {
		return nil, nil, err
	}
	done, size, err := scan(f, label)
	if err == nil {
		err = f.Truncate(size)
	}
	if err != nil {
		return nil, nil, errors.Join(fmt.Errorf("cannot resume %s: %w", path, err), f.Close())
	}
	return f, done, nil
}

// scan returns the targets of the whole lines, and the size of those lines. It
// holds only the start of each, since one line can be gigabytes.
func scan(r io.Reader, label string) (done map[query.Target]bool, size int64, err error) {
	in := bufio.NewReaderSize(r, 64<<10)
	done = map[query.Target]bool{}
	for number := 1; ; number++ {
		piece, err := in.ReadSlice('\n')
		if errors.Is(err, io.EOF) && bytes.HasPrefix([]byte(linePrefix), piece[:min(len(piece), len(linePrefix))]) {
			return done, size, nil
		}
		name, _, _ := bytes.Cut(bytes.TrimPrefix(piece, []byte(linePrefix)), []byte(`"`))
		target, bad := query.ParseTarget(string(name))
		if bad != nil || !bytes.HasPrefix(piece, []byte(lineStart(target, label))) {
			return nil, 0, fmt.Errorf("line %d is not a trace by %s", number, label)
		}
		length := len(piece)
		for errors.Is(err, bufio.ErrBufferFull) {
			piece, err = in.ReadSlice('\n')
			length += len(piece)
		}
		if errors.Is(err, io.EOF) {
			return done, size, nil
		} else if err != nil {
			return nil, 0, err
		}
		done[target] = true
		size += int64(length)
	}
}
