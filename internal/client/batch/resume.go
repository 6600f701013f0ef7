package batch

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/larchain"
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
	if err == nil && b.Header.Hash() != found.hash {
		return fmt.Errorf("its block %d is of another chain than the root file's", found.newest)
	}
	return err
}

// contents says what the whole lines of a file hold.
type contents struct {
	done map[query.Target]bool
	size int64
	// newest is the highest block whose hash a line gives, or 0.
	newest uint64
	hash   larchain.Hash
}

// blockMembers matches what follows the start of a line.
var blockMembers = regexp.MustCompile(`^"block":(\d+),"blockHash":"(\w+)"`)

// pieceSize is how much of a file is in memory at once. One line can be gigabytes.
const pieceSize = 64 << 10

// scan reads the start of each line, and checks that the rest has no zeros.
func scan(r io.Reader, label string) (contents, error) {
	in := bufio.NewReaderSize(r, pieceSize)
	found := contents{done: map[query.Target]bool{}}
	for number := 1; ; number++ {
		piece, err := in.ReadSlice('\n')
		if bytes.IndexByte(piece, 0) >= 0 {
			return contents{}, errDamaged(number)
		}
		if errors.Is(err, io.EOF) && bytes.HasPrefix([]byte(linePrefix), piece[:min(len(piece), len(linePrefix))]) {
			return found, nil
		}
		name, _, _ := bytes.Cut(bytes.TrimPrefix(piece, []byte(linePrefix)), []byte(`"`))
		target, bad := query.ParseTarget(string(name))
		rest, ours := bytes.CutPrefix(piece, []byte(lineStart(target, label)))
		var block uint64
		var hash larchain.Hash
		if m := blockMembers.FindSubmatch(rest); m != nil && bad == nil {
			block, bad = query.ParseNumber(string(m[1]))
			bad = errors.Join(bad, hash.UnmarshalText(m[2]))
		}
		if bad != nil || !ours {
			return contents{}, fmt.Errorf("line %d is not a trace by %s", number, label)
		}
		length := len(piece)
		for errors.Is(err, bufio.ErrBufferFull) {
			if piece, err = in.ReadSlice('\n'); bytes.IndexByte(piece, 0) >= 0 {
				return contents{}, errDamaged(number)
			}
			length += len(piece)
		}
		if errors.Is(err, io.EOF) {
			return found, nil
		} else if err != nil {
			return contents{}, err
		}
		found.done[target] = true
		if found.size += int64(length); block > found.newest {
			found.newest, found.hash = block, hash
		}
	}
}

func errDamaged(line int) error {
	return fmt.Errorf("line %d has zero bytes, as after a power loss; delete that line, and resume again", line)
}
