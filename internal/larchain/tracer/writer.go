package tracer

import (
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"io"
	"math/bits"
	"strconv"
	"time"
	"unicode/utf8"

	"github.com/holiman/uint256"

	"github.com/larchain/tracewell/internal/base/budget"
	"github.com/larchain/tracewell/internal/larchain"
)

// chunk is about how much a writer holds before it sends it on.
const chunk = 32 << 10

// A writer streams JSON. Each method takes the literal text that comes before
// its value. After a failure, output is dropped and flush reports why.
type writer struct {
	ctx      context.Context
	task     *budget.Task
	deadline time.Time // zero for none
	dst      io.Writer
	buf      []byte
	kept     int // the bytes that the tracer holds besides
	sent     int64
	lastSent byte
	err      error
}

func newWriter(ctx context.Context, dst io.Writer) *writer {
	return &writer{ctx: ctx, task: budget.From(ctx), dst: dst, buf: make([]byte, 0, 4<<10)}
}

// size returns the number of bytes written so far.
func (w *writer) size() int64 { return w.sent + int64(len(w.buf)) }

// fail ends the output, if err is not nil, and returns the first failure.
func (w *writer) fail(err error) error {
	if w.err == nil {
		w.err = err
	}
	return w.err
}

// tick is a [vm.Hooks.Tick] that ends a trace which is late or no longer wanted.
func (w *writer) tick(work, bytes int) error {
	if !w.deadline.IsZero() && time.Now().After(w.deadline) {
		return w.fail(ErrTimeout)
	}
	return w.fail(cmp.Or(w.ctx.Err(), w.task.Tick(work, bytes+w.kept+cap(w.buf))))
}

func (w *writer) flush() error {
	const bytesPerWork = 4 // a byte takes 2 ns to make and send
	if w.err == nil && w.tick(len(w.buf)/bytesPerWork, 0) == nil && len(w.buf) > 0 {
		w.lastSent = w.buf[len(w.buf)-1]
		_, w.err = w.dst.Write(w.buf)
	}
	w.sent, w.buf = w.size(), w.buf[:0]
	return w.err
}

// spill flushes if a chunk is ready.
func (w *writer) spill() error {
	if len(w.buf) >= chunk {
		return w.flush()
	}
	return w.err
}

func (w *writer) raw(text string) { w.buf = append(w.buf, text...) }

// comma separates a value from the one before it, if its list or object has one.
func (w *writer) comma() {
	last := w.lastSent
	if n := len(w.buf); n > 0 {
		last = w.buf[n-1]
	}
	if last != '{' && last != '[' {
		w.buf = append(w.buf, ',')
	}
}

func (w *writer) number(before string, v uint64) {
	w.buf = strconv.AppendUint(append(w.buf, before...), v, 10)
}

func (w *writer) quantity(before string, v uint64) { w.word(before, &uint256.Int{v}) }

// word writes a number as a string of 0x and hex digits without leading zeros.
func (w *writer) word(before string, v *uint256.Int) {
	top := 3
	for top > 0 && v[top] == 0 {
		top--
	}
	b := append(append(w.buf, before...), `"0x`...)
	b = appendDigits(b, v[top], max(1, (bits.Len64(v[top])+3)/4))
	for top--; top >= 0; top-- {
		b = appendDigits(b, v[top], 16)
	}
	b = append(b, '"')
	w.buf = b
}

// appendDigits appends the last n hex digits of v.
func appendDigits(b []byte, v uint64, n int) []byte {
	for shift := 4 * (n - 1); shift >= 0; shift -= 4 {
		b = append(b, "0123456789abcdef"[v>>(shift&63)&15])
	}
	return b
}

// hex writes a string of 0x and two digits for each byte.
func (w *writer) hex(before string, v []byte) {
	w.buf = append(append(w.buf, before...), `"0x`...)
	for ; len(v) > chunk; v = v[chunk:] {
		w.buf = hex.AppendEncode(w.buf, v[:chunk])
		_ = w.flush() // the next flush reports it
	}
	w.buf = append(hex.AppendEncode(w.buf, v), '"')
}

func (w *writer) hashes(before string, list []larchain.Hash) {
	w.raw(before)
	w.raw("[")
	for i := range list {
		w.comma()
		w.hex("", list[i][:])
	}
	w.raw("]")
}

// name writes a string that needs no escapes.
func (w *writer) name(before, v string) {
	w.buf = append(append(append(append(w.buf, before...), '"'), v...), '"')
}

// text writes any string, with control characters and HTML's escaped.
func (w *writer) text(before, v string) {
	w.buf = append(append(w.buf, before...), '"')
	for v != "" {
		n := min(len(v), chunk/len(`\u0000`))
		for past := 1; n < len(v) && past < utf8.UTFMax && !utf8.RuneStart(v[n]); past++ {
			n++
		}
		quoted, _ := json.Marshal(v[:n]) // a string cannot fail
		w.buf, v = append(w.buf, quoted[1:len(quoted)-1]...), v[n:]
		_ = w.spill() // the next flush reports it
	}
	w.buf = append(w.buf, '"')
}
