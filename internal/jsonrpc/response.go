package jsonrpc

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"time"
)

const (
	// holdBack is how much of one answer waits in memory. Until it is passed, a
	// failure can still take the answer's place.
	holdBack = 1 << 20
	// writeTimeout is how long a caller may take to read holdBack bytes.
	writeTimeout = 30 * time.Second
)

// A response writes the answers to one HTTP request.
type response struct {
	ctx     context.Context
	w       http.ResponseWriter
	batch   bool
	answers int
	held    []byte // written but not sent
	sent    int
	err     error // from w
}

func (r *response) size() int { return r.sent + len(r.held) }

// Write holds p back, after sending what is already held if that is much.
func (r *response) Write(p []byte) (int, error) {
	if len(r.held) >= holdBack {
		r.send()
	}
	r.held = append(r.held, p...)
	return len(p), r.err
}

func (r *response) send() {
	if r.err == nil {
		// A writer without deadlines, such as a test's recorder, cannot stall.
		_ = http.NewResponseController(r.w).SetWriteDeadline(time.Now().Add(writeTimeout))
		_, r.err = r.w.Write(r.held)
	}
	r.sent += len(r.held)
	r.held = r.held[:0]
}

func (r *response) add(o outcome) {
	if o.id == nil {
		return
	}
	if len(r.held) >= holdBack/16 {
		r.send()
	}
	if r.batch {
		r.held = append(r.held, "[,"[min(r.answers, 1)])
	}
	r.answers++
	r.held = append(append(r.held, `{"jsonrpc":"2.0","id":`...), o.id...)
	sent, mark := r.sent, len(r.held)
	if o.err == nil {
		o.err = r.member("result", o.result)
	}
	if o.err != nil {
		if r.sent != sent || r.err != nil {
			panic(http.ErrAbortHandler)
		}
		r.held = r.held[:mark]
		object := &Error{Code: CodeServer, Message: o.err.Error()}
		errors.As(o.err, &object)
		if r.member("error", object) != nil {
			panic(http.ErrAbortHandler)
		}
	}
	r.held = append(r.held, '}')
}

func (r *response) member(name string, value any) error {
	r.held = append(r.held, `,"`+name+`":`...)
	if stream, ok := value.(Stream); ok {
		return stream(r.ctx, r)
	}
	text, err := json.Marshal(value)
	r.held = append(r.held, text...)
	return err
}

// close ends the response.
func (r *response) close() {
	if r.answers == 0 {
		return
	}
	if r.batch {
		r.held = append(r.held, ']')
	}
	r.held = append(r.held, '\n')
	r.send()
}
