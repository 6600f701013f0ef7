package batch

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/larchain"
)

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

// scan reads a file of lines with a label, of which only the last may be cut short.
func scan(r io.Reader, label string) (contents, error) {
	in := bufio.NewReaderSize(r, pieceSize)
	found := contents{done: map[query.Target]bool{}}
	for number := 1; ; number++ {
		l, err := readLine(in)
		cut := !l.braces.whole() && bytes.HasPrefix([]byte(linePrefix), l.start[:min(len(l.start), len(linePrefix))])
		target, block, hash, ours := l.subject(label)
		switch {
		case err != nil:
			return contents{}, err
		case l.zeros:
			return contents{}, fmt.Errorf("line %d has zero bytes, as after a power loss; delete that line, and resume again", number)
		case cut && l.last, ours && !l.ended:
			return found, nil
		case cut:
			return contents{}, fmt.Errorf("line %d is cut short; delete that line, and resume again", number)
		case !ours:
			return contents{}, fmt.Errorf("line %d is not a trace by %s", number, label)
		}
		found.done[target] = true
		if found.size += l.size; block > found.newest {
			found.newest, found.hash = block, hash
		}
	}
}

// A savedLine is what is known of a line that has been read in pieces.
type savedLine struct {
	start  []byte
	size   int64
	braces braces
	zeros  bool
	ended  bool // by a newline
	last   bool
}

func readLine(in *bufio.Reader) (l savedLine, err error) {
	for err = bufio.ErrBufferFull; errors.Is(err, bufio.ErrBufferFull); {
		var piece []byte
		if piece, err = in.ReadSlice('\n'); l.size == 0 {
			l.start = bytes.Clone(bytes.TrimRight(piece, "\r\n"))
		}
		l.size += int64(len(piece))
		l.zeros = l.zeros || bytes.IndexByte(piece, 0) >= 0
		l.braces.follow(piece)
	}
	if l.ended = err == nil; l.ended {
		_, err = in.Peek(1)
	}
	if l.last = errors.Is(err, io.EOF); l.last {
		return l, nil
	}
	return l, err
}

// subject reads what a line is a trace of, if it begins as those with a label do.
func (l savedLine) subject(label string) (target query.Target, block uint64, hash larchain.Hash, ours bool) {
	name, _, _ := bytes.Cut(bytes.TrimPrefix(l.start, []byte(linePrefix)), []byte(`"`))
	target, err := query.ParseTarget(string(name))
	rest, ours := bytes.CutPrefix(l.start, []byte(lineStart(target, label)))
	if m := blockMembers.FindSubmatch(rest); m != nil && err == nil {
		block, err = query.ParseNumber(string(m[1]))
		err = errors.Join(err, hash.UnmarshalText(m[2]))
	}
	return target, block, hash, ours && err == nil
}

// braces tells a JSON object from any part of one. Unlike encoding/json, it needs no value in memory.
type braces struct {
	depth           int
	closed          int // how often the depth has come back to 0
	quoted, escaped bool
}

func (b *braces) follow(text []byte) {
	for _, c := range text {
		switch {
		case b.escaped:
			b.escaped = false
		case c == '"':
			b.quoted = !b.quoted
		case b.quoted:
			b.escaped = c == '\\'
		case c == '{':
			b.depth++
		case c == '}':
			if b.depth--; b.depth == 0 {
				b.closed++
			}
		}
	}
}

func (b *braces) whole() bool { return *b == braces{closed: 1} }
