package jsonrpc

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/larchain/tracewell/internal/base/budget"
)

const (
	// firstRead is read before a body's announced length is believed.
	firstRead = 32 << 10
	// firstOfMessage is that for a socket's message, which announces none. It holds the hex of the largest input that geth's pool takes.
	firstOfMessage = 260 << 10
	// shortBody may be read without being paid for: it is no longer than a connection's buffer.
	shortBody = 4 << 10
	// bodyCopies bounds all that is made of a body: itself, a batch's entries, their
	// params and arguments, and those decoded, where "[]," becomes 16 bytes.
	bodyCopies = 4 + 6
)

var errTooLong = fmt.Errorf("a request may have at most %d bytes", maxBodySize)

// readBody returns a request's body, which must arrive by ctx's deadline, and which ctx's task pays for.
//
// A long body takes all that it may need in one step, so that no two wait for each other half done.
// One that has no length then gives back what it has not needed.
func readBody(ctx context.Context, w http.ResponseWriter, r *http.Request) ([]byte, error) {
	if r.ContentLength > maxBodySize {
		return nil, errTooLong
	}
	// A writer without deadlines, such as a test's recorder, has no sender to wait for.
	conn, task := http.NewResponseController(w), budget.From(ctx)
	deadline, _ := ctx.Deadline()
	_ = conn.SetReadDeadline(deadline)
	hangUp := func() { _ = conn.SetReadDeadline(time.Now()) }

	most := int(r.ContentLength)
	if most < 0 {
		most = maxBodySize
	}
	first := firstRead
	if _, onSocket := w.(*message); onSocket && r.ContentLength < 0 {
		first = firstOfMessage
	}
	var body []byte
	for taken := 0; len(body) <= most; {
		if len(body) == taken {
			more, copies := most+1-taken, bodyCopies // one byte more shows that a body is too long
			if taken == 0 && more > first {
				more, copies = first, 1
			}
			if err := task.Take(copies * more); err != nil {
				return nil, err
			}
			body, taken = slices.Grow(body, more), taken+more
		}
		err := task.AwaitCaller(hangUp, func() error {
			n, err := r.Body.Read(body[len(body):taken])
			body = body[:len(body)+n]
			return err
		})
		if errors.Is(err, io.EOF) && len(body) <= most {
			_ = conn.SetReadDeadline(time.Time{}) // passing it would end a response that is being streamed
			if r.ContentLength >= 0 || taken <= firstRead {
				return body, nil
			}
			body = bytes.Clone(body)
			owed := bodyCopies*len(body) - first - bodyCopies*(taken-first)
			task.Give(max(-owed, 0))
			return body, task.Take(max(owed, 0))
		} else if err != nil && !errors.Is(err, io.EOF) {
			return nil, err
		}
	}
	return nil, errTooLong
}

// refuseBody answers a request whose body was not kept. Then it discards the rest for a
// while: a caller that is still sending would get a reset, and never read the answer.
func refuseBody(w http.ResponseWriter, r *http.Request, err error, linger time.Duration) {
	status := http.StatusBadRequest
	switch {
	case errors.Is(err, errTooLong):
		status = http.StatusRequestEntityTooLarge
	case errors.Is(err, budget.ErrBusy):
		status = http.StatusServiceUnavailable
	case errors.Is(err, os.ErrDeadlineExceeded):
		status, err = http.StatusRequestTimeout, errors.New("its body did not arrive in time")
	}
	text, conn := fmt.Sprintf("reading the request: %v\n", err), http.NewResponseController(w)
	_ = conn.EnableFullDuplex()
	_ = conn.SetReadDeadline(time.Now().Add(linger))
	_ = conn.SetWriteDeadline(time.Now().Add(linger))
	w.Header().Set("Connection", "close")
	w.Header().Set("Content-Type", "text/plain; charset=utf-8")
	w.Header().Set("Content-Length", strconv.Itoa(len(text)))
	w.WriteHeader(status)
	_, _ = io.WriteString(w, text)
	_ = conn.Flush()
	_, _ = io.Copy(io.Discard, r.Body)
}

// turnAway refuses a short request of one call, with as little work as can be. It leaves any other as it was, and reports false.
func (s *Server) turnAway(w http.ResponseWriter, r *http.Request) bool {
	if r.ContentLength <= 0 || r.ContentLength > shortBody {
		return false
	}
	body := make([]byte, r.ContentLength)
	n, err := io.ReadFull(r.Body, body)
	id := s.idToRefuse(body)
	if err != nil || id == nil {
		r.Body = io.NopCloser(io.MultiReader(bytes.NewReader(body[:n]), r.Body))
		return false
	}
	busy := s.busy()
	w.Header().Set("Content-Type", "application/json")
	_, _ = w.Write(refusal(id, busy))
	visit, host := visitOf(r), HostOf(r)
	visit.Again = func(body []byte) []byte {
		if !s.Budget.Overloaded(host) {
			return nil
		}
		id := s.idToRefuse(body)
		if id == nil {
			return nil
		} else if s.Meter != nil {
			s.Meter.TurnedAway()
		}
		return refusal(id, busy)
	}
	return true
}

// idToRefuse is [idOf] for a body that may be turned away. One that only mentions a spared method is then refused in the usual way, as a batch is.
func (s *Server) idToRefuse(body []byte) json.RawMessage {
	if slices.ContainsFunc(s.Spared, func(method []byte) bool { return bytes.Contains(body, method) }) {
		return nil
	}
	return idOf(body)
}

// busy returns the error of a call that is turned away.
func (s *Server) busy() json.RawMessage {
	text, _ := json.Marshal(s.describe(budget.ErrBusy)) // it has only strings and a number
	return text
}

// idOf returns the ID of a body that is one call, or nil. If that begins as most clients' do, the rest is not read.
func idOf(body []byte) json.RawMessage {
	if rest, usual := bytes.CutPrefix(body, []byte(`{"jsonrpc":"2.0","id":`)); usual {
		if id, _, _ := bytes.Cut(rest, []byte(",")); json.Valid(id) {
			return id
		}
	}
	var c struct{ ID json.RawMessage }
	if json.Unmarshal(body, &c) != nil {
		return nil
	}
	return c.ID
}

// idAtEnds is [idOf] for a body of which only the start and the end were kept. Libraries put a call's
// ID before its params or after them, so the members on one side or the other make an object that has it.
func idAtEnds(start, end []byte) json.RawMessage {
	before, _, _ := bytes.Cut(start, []byte(`"params"`))
	if id := idOf(slices.Concat(before, []byte(`"params":0}`))); id != nil {
		return id
	}
	return idOf(slices.Concat([]byte(`{"params":0`), end[bytes.LastIndexByte(end, ']')+1:]))
}

func refusal(id, why json.RawMessage) []byte {
	return slices.Concat([]byte(`{"jsonrpc":"2.0","id":`), id, []byte(`,"error":`), why, []byte("}\n"))
}
