package batch

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
)

var errInUse = errors.New("another run is writing to it")

// openLocked opens a file that no other run can open until it is closed, and returns its size.
// A pipe or a device keeps nothing, so it is not locked and has no size.
func openLocked(path string, flag int) (f *os.File, size int64, err error) {
	if f, err = os.OpenFile(path, flag|os.O_CREATE, 0o666); err != nil {
		return nil, 0, err
	}
	info, err := f.Stat()
	if err == nil && info.Mode().IsRegular() {
		if err = lock(f); err == nil {
			size, err = f.Seek(0, io.SeekEnd)
		}
	}
	if err != nil {
		return nil, 0, errors.Join(fmt.Errorf("%s: %w", path, err), f.Close())
	}
	return f, size, nil
}

// Create makes the file for a batch's lines. It never overwrites earlier ones.
func Create(path string) (*os.File, error) {
	f, size, err := openLocked(path, os.O_WRONLY)
	if size > 0 {
		return nil, errors.Join(fmt.Errorf("%s exists; add --resume to carry on with it, or remove it", path), f.Close())
	}
	return f, err
}

// Resume opens the file of an earlier run with the same label on the same chain, to add
// to it. It sets [Job.Done] to the targets that have a line, and drops a last line that was
// cut short, with any zeros that a power loss left after it. A file with anything else in it is left as it is.
func (j *Job) Resume(ctx context.Context, path string) (*os.File, error) {
	f, size, err := openLocked(path, os.O_RDWR)
	if err != nil {
		return nil, err
	}
	var found contents
	if size, err = sizeWithoutZeros(f, size); err == nil {
		found, err = scan(io.NewSectionReader(f, 0, size), j.Label)
	}
	if err == nil && found.newest > 0 {
		err = j.checkChain(ctx, found)
	}
	if err == nil {
		err = f.Truncate(found.size)
	}
	if err == nil {
		_, err = f.Seek(found.size, io.SeekStart)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("cannot resume %s: %w", path, err), f.Close())
	}
	j.Done = found.done
	return f, nil
}

// sizeWithoutZeros returns where the zeros at a file's end begin.
func sizeWithoutZeros(f io.ReaderAt, size int64) (int64, error) {
	buffer := make([]byte, pieceSize)
	for size > 0 {
		piece := buffer[:min(size, pieceSize)]
		size -= int64(len(piece))
		if _, err := f.ReadAt(piece, size); err != nil {
			return 0, err
		}
		if kept := len(bytes.TrimRight(piece, "\x00")); kept > 0 {
			return size + int64(kept), nil
		}
	}
	return 0, nil
}

// checkChain asks for the newest block of a file, whose hash stands for all those before it.
func (j *Job) checkChain(ctx context.Context, found contents) error {
	ctx, cancel := context.WithTimeout(ctx, j.Timeout)
	defer cancel()
	b, err := j.Backend.Replay(ctx, found.newest, 0)
	if err == nil && b.Header.Hash != found.hash {
		return fmt.Errorf("its block %d is of another chain than the root file's", found.newest)
	}
	return err
}
