package jsonrpc

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"time"
)

const (
	// A body of up to smallBody bytes never waits for room, so nobody can keep it out.
	smallBody = 32 << 10
	// bodyRoom bounds all longer bodies together, from when they pass smallBody until they are answered.
	bodyRoom = 4 * maxBodySize
)

var (
	errTooLong = fmt.Errorf("a request may have at most %d bytes", maxBodySize)
	errNoRoom  = fmt.Errorf("too many requests of over %d bytes are in progress; try again, or send shorter ones", smallBody)
)

// readBody returns a request's body, and how much of s.room it has taken. The
// caller releases that, even after an error.
//
// A long body takes all that it may need in one step, so no two wait for each
// other. It must arrive by ctx's deadline, which is before that of any behind it.
func (s *Server) readBody(ctx context.Context, w http.ResponseWriter, r *http.Request) (body []byte, taken int64, err error) {
	if r.ContentLength > maxBodySize {
		return nil, 0, errTooLong
	}
	if body, err = io.ReadAll(io.LimitReader(r.Body, smallBody+1)); err != nil || len(body) <= smallBody {
		return body, 0, err
	}
	most := r.ContentLength
	if most < 0 {
		most = maxBodySize
	}
	if s.room.Acquire(ctx, most) != nil {
		return nil, 0, errNoRoom
	}
	// A writer without deadlines, such as a test's recorder, has no sender to wait for.
	conn := http.NewResponseController(w)
	deadline, _ := ctx.Deadline()
	_ = conn.SetReadDeadline(deadline)
	body, err = io.ReadAll(io.LimitReader(io.MultiReader(bytes.NewReader(body), r.Body), most+1))
	size := int64(len(body))
	switch {
	case err != nil:
		return nil, most, err
	case size > most:
		return nil, most, errTooLong
	}
	_ = conn.SetReadDeadline(time.Time{}) // passing it would end a response that is being streamed
	s.room.Release(most - size)
	return body, size, nil
}

// refuseBody answers a request whose body was not kept. It discards the rest first,
// until the read deadline: a caller that is still sending would get a reset, and no answer.
func refuseBody(w http.ResponseWriter, r *http.Request, err error) {
	_, _ = io.Copy(io.Discard, r.Body)
	status := http.StatusBadRequest
	switch {
	case errors.Is(err, errTooLong):
		status = http.StatusRequestEntityTooLarge
	case errors.Is(err, errNoRoom):
		status = http.StatusServiceUnavailable
	case errors.Is(err, os.ErrDeadlineExceeded):
		status = http.StatusRequestTimeout
	}
	w.Header().Set("Connection", "close")
	http.Error(w, fmt.Sprintf("reading the request: %v", err), status)
}
