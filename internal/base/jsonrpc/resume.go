package jsonrpc

import (
	"errors"
	"hash/maphash"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/base/budget"
	"github.com/larchain/tracewell/internal/base/panics"
)

// remakeEvery paces the tries at making an answer again on a busy server.
const remakeEvery = 2 * time.Second

var (
	errPaused  = errors.New("the answer has given up its memory while its caller pauses")
	errChanged = errors.New("the answer no longer begins as it did")
)

// A resumption sends one answer so that it can give up its memory while the caller pauses, and be made again.
// Hanging up would do for a caller that has stopped, but one that reads slowly looks the same for many seconds.
type resumption struct {
	out *sender
	// sent counts and hashes the bytes that have gone, and remade those of them that have been made again.
	sent, remade tally
	piece        []byte
	// writing gives the end of the piece's write, while that is under way.
	writing chan error
	// paused says that the answer's task has been told to end.
	paused bool
}

type tally struct {
	bytes int
	hash  maphash.Hash
}

func (t *tally) add(p []byte) {
	t.bytes += len(p)
	_, _ = t.hash.Write(p) // it cannot fail
}

// newResumption takes the bytes that are to go before the answer's.
func newResumption(out *sender, earlier []byte) *resumption {
	r := &resumption{out: out, piece: slices.Clone(earlier)}
	r.remade.hash.SetSeed(r.sent.hash.Seed())
	return r
}

// behind reports whether more has been sent than has been made again.
func (r *resumption) behind() bool { return r.remade.bytes < r.sent.bytes }

// send takes the answer's next bytes. Once it is paused, call await and rewind, and give it the answer from its start.
func (r *resumption) send(task *budget.Task, p []byte) error {
	if r.paused {
		return errPaused
	}
	if old := min(len(p), r.sent.bytes-r.remade.bytes); old > 0 {
		if r.remade.add(p[:old]); !r.behind() && r.remade.hash.Sum64() != r.sent.hash.Sum64() {
			return errChanged
		}
		p = p[old:]
	}
	for piece := range slices.Chunk(p, 2*sendSize) {
		r.sent.add(piece)
		r.remade.bytes, r.piece, r.writing = r.sent.bytes, append(r.piece, piece...), make(chan error, 1)
		go func() { r.writing <- panics.Catch(func() error { return r.out.send(nil, r.piece) }) }()
		paused := make(chan struct{})
		var err error
		failed := task.AwaitCaller(func() { close(paused) }, func() error {
			select {
			case err = <-r.writing:
				r.writing, r.piece = nil, r.piece[:0]
			case <-paused:
			}
			return err
		})
		if r.paused = err == nil && errors.Is(failed, budget.ErrBusy); r.paused {
			return errPaused
		} else if failed != nil {
			return failed
		}
	}
	return nil
}

func (r *resumption) rewind() {
	r.paused, r.remade.bytes = false, 0
	r.remade.hash.Reset()
}

// await returns once the caller has read on.
func (r *resumption) await() error {
	r.out.request.Pin(r.out, len(r.piece))
	return r.out.request.AwaitCaller(r.out.hangUp, r.finishWrite)
}

func (r *resumption) finishWrite() (err error) {
	if r.writing != nil {
		err = <-r.writing
		r.writing, r.piece = nil, nil
	}
	return err
}

// close ends any write that is under way. r may be nil.
func (r *resumption) close() {
	if r != nil && r.writing != nil {
		r.out.hangUp()
		_ = r.finishWrite()
	}
}
