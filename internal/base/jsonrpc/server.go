package jsonrpc

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"log"
	"net/http"
	"net/netip"
	"time"

	"github.com/larchain/tracewell/internal/base/budget"
	"github.com/larchain/tracewell/internal/base/panics"
)

// Limits on one HTTP request. They are go-ethereum's.
const (
	maxBodySize      = 5 << 20
	maxBatch         = 1000
	maxBatchResponse = 25_000_000
)

const (
	// maxArguments is more than any method takes.
	maxArguments = 16
	// requestSize is for a request's goroutines, its connection's buffers, and sendSize of its response.
	requestSize = 2 * sendSize
	// entrySize is for an entry of a batch that waits for its turn: its call, its task and its outcome.
	entrySize = 1 << 10
	// refusalTurns is how many goroutines wait for the processor in turn, between a deadline and its refusal.
	refusalTurns = 4
)

// A Server is an [http.Handler] for JSON-RPC. Each call is a [budget.Task], which its context carries.
type Server struct {
	Methods Methods
	Budget  *budget.Budget
	// Timeout is how long the methods of one HTTP request have, between them, to begin their answers.
	Timeout time.Duration
	// Window is how many entries of a batch run at once. Above 1, a call may be made twice or left unfinished, and a [Stream] written twice, so none may have effects but by [OnAnswer].
	Window int
	// Spared has the names of cheap methods that are not turned away in an overload, since their callers never ask twice.
	Spared [][]byte
	// Describe, if it is set, gives errors their JSON-RPC form.
	Describe func(error) error
	// Meter, if it is set, is told of the requests that come by HTTP or a socket.
	Meter Meter
}

// A Meter counts a server's work. It is safe for concurrent use.
type Meter interface {
	// Called is told of each call when its response has ended. The method is empty unless the server has it.
	Called(method string, sinceArrival time.Duration, answered bool)
	// TurnedAway is told of each refusal by [Visit.Again], for which nothing is described.
	TurnedAway()
	// Sent is told of the responses' bytes, as compressed.
	Sent(bytes int)
}

// A call is one request, or why it is none.
type call struct {
	Version string          `json:"jsonrpc"`
	ID      json.RawMessage `json:"id"` // nil for a notification, which gets no answer
	Method  string          `json:"method"`
	Params  json.RawMessage `json:"params"`

	index     int // in its batch
	arguments Params
	err       error
}

func invalid(code int, message string) call {
	return call{ID: null, err: &Error{Code: code, Message: message}}
}

// An outcome is the answer to one call, not yet written.
type outcome struct {
	id     json.RawMessage
	task   *budget.Task
	result any
	err    error
	// again makes the call once more, with a timeout of its own. It is nil if calls may have effects.
	again   func(context.Context) outcome
	attempt *attempt
}

func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	host, visit := HostOf(r), visitOf(r)
	if s.Budget.Overloaded(host) && s.turnAway(w, r) {
		visit.TurnedAway = true
		return
	}
	// What has held a request up will hold up its refusal. One that is late already has a moment in which to be read.
	// That is not so behind a socket's other messages, since those moments would add up.
	unseen := time.Since(visit.Arrival)
	wayOut := min(max(unseen-visit.queued, refusalTurns*s.Budget.Lag()), s.Timeout/3)
	deadline := time.Now().Add(max(s.Timeout-unseen-wayOut, s.Timeout/32-visit.queued, 0))
	wanted, hungUp := context.WithCancel(context.WithoutCancel(r.Context()))
	defer hungUp()
	open, task := s.Budget.Start(wanted, host, deadline)
	defer task.End()
	task.Backdate(unseen)
	ctx, cancel := context.WithDeadline(open, deadline)
	defer cancel()

	calls, batch, err := readCalls(ctx, w, r)
	if err == nil && batch {
		err = task.Spread(min(len(calls), s.Window))
	}
	if err != nil {
		task.End()
		refuseBody(w, r, err, s.Timeout)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	w.Header().Add("Vary", "Accept-Encoding")
	out := &response{
		ctx: open, batch: batch, effects: s.Window <= 1, describe: s.describe,
		out: &sender{w: w, request: task, meter: s.Meter, compress: acceptsGzip(r.Header.Get("Accept-Encoding"))},
	}
	defer out.out.watch(r, hungUp)()
	run, sent := &runner{Server: s, attempts: &attempts{host: host}}, false
	defer func() {
		// A write to a connection that has ended succeeds all the same. Its caller may only have closed its sending side, but nothing shows that in time.
		ended := run.attempts.haveEffects() && (r.Context().Err() != nil || visit.Ended != nil && visit.Ended())
		run.attempts.settle(sent && !ended)
		s.count(calls, run.attempts, time.Since(visit.Arrival), sent)
	}()
	if batch && s.Window > 1 {
		run.runBatch(ctx, calls, out)
	} else {
		for _, c := range calls {
			if out.full() && c.ID != nil {
				c.err = errFull
			}
			out.add(run.call(ctx, c, nil))
		}
	}
	out.close()
	sent = wanted.Err() == nil
	visit.TurnedAway = task.TurnedAway()
}

func (s *Server) count(calls []call, made *attempts, took time.Duration, sent bool) {
	for i := 0; i < len(calls) && s.Meter != nil; i++ {
		method, last := calls[i].Method, made.last[i]
		if s.Methods[method] == nil { // a stranger chooses it
			method = ""
		}
		s.Meter.Called(method, took, sent && last != nil && last.written)
	}
}

// A Visit is what a [Server] and the keeper of its connections tell each other about an HTTP request.
type Visit struct {
	// Arrival is when it reached the machine. Its timeout includes the wait for a connection, and for a processor.
	Arrival time.Time
	// Ended, if it is not nil, reports whether the caller has closed the connection. The request's context ends a moment later.
	Ended func() bool
	// TurnedAway is set by the server, if it has refused the request because too many wait.
	TurnedAway bool
	// Again, if the server sets it, refuses another short body from the same sender while that lasts. It returns the response's body, or nil.
	Again func(body []byte) (refusal []byte)
	// These are zero unless the request came over a socket, in whose queue it has waited for so long.
	awaitedUntil time.Time
	queued       time.Duration
}

// Overdue reports whether a call over a socket may have waited for longer than the server's timeout, as after a pause of
// the process. Its caller may then have given up, which it shows by HTTP with the connection's end, and here not at all.
func Overdue(ctx context.Context) bool {
	v, ok := ctx.Value(visitKey{}).(*Visit)
	return ok && !v.awaitedUntil.IsZero() && time.Now().After(v.awaitedUntil)
}

type visitKey struct{}

// WithVisit returns a context for an HTTP request.
func WithVisit(ctx context.Context, v *Visit) context.Context {
	return context.WithValue(ctx, visitKey{}, v)
}

func visitOf(r *http.Request) *Visit {
	if v, ok := r.Context().Value(visitKey{}).(*Visit); ok {
		return v
	}
	return &Visit{Arrival: time.Now()}
}

// HostOf names the sender of a request: its address, or for IPv6 the /64 that one machine can have to itself.
func HostOf(r *http.Request) string {
	from, _ := netip.ParseAddrPort(r.RemoteAddr)
	host, _ := from.Addr().Unmap().Prefix(min(from.Addr().Unmap().BitLen(), 64))
	return host.String()
}

// Call answers one call that has not come over HTTP, within the server's timeout and its budget.
// Params is a JSON array, or empty. After an error, w may have a part of the result.
func (s *Server) Call(ctx context.Context, w io.Writer, method string, params json.RawMessage) *Error {
	c := call{Method: method}
	c.arguments, c.err = parseArguments(params)
	if s.Budget != nil {
		ctx, _ = s.Budget.Start(ctx, "", time.Now().Add(s.Timeout))
		defer budget.From(ctx).End()
	}
	limited, cancel := context.WithTimeout(ctx, s.Timeout)
	defer cancel()
	o := (&runner{Server: s, attempts: &attempts{}}).call(limited, c, nil)
	if o.err == nil {
		o.err = panics.Catch(func() error { return Encode(budget.With(ctx, o.task), &holding{to: w, task: o.task}, o.result) })
	}
	o.attempt.written = true
	if o.attempt.settle(o.err == nil); o.err != nil {
		return s.describe(o.err)
	}
	return nil
}

// A holding writer pays for an answer that its caller keeps whole. It lifts the deadline of one that has become long, as a [response] does.
type holding struct {
	to      io.Writer
	task    *budget.Task
	written int
}

func (e *holding) Write(p []byte) (int, error) {
	if e.written += len(p); e.written > holdBack {
		e.task.Exempt()
		if err := e.task.Take(len(p)); err != nil {
			return 0, err
		}
	}
	return e.to.Write(p)
}

func (s *Server) describe(err error) *Error {
	if bug, ok := errors.AsType[*panics.Error](err); ok {
		log.Print(bug)
		return Errorf(CodeServer, "method handler crashed")
	}
	object := &Error{Code: CodeServer, Message: err.Error()}
	if s.Describe != nil {
		err = s.Describe(err)
	}
	errors.As(err, &object)
	return object
}

func readCalls(ctx context.Context, w http.ResponseWriter, r *http.Request) (calls []call, batch bool, err error) {
	body, err := readBody(ctx, w, r)
	if err == nil {
		err = budget.From(ctx).Take(requestSize)
	}
	if err != nil {
		return nil, false, err
	}
	// Parsing cannot give way, so it takes no core. The memory that bodies take bounds how much of it there is.
	calls, batch = parse(body)
	return calls, batch, budget.From(ctx).Take(entrySize * len(calls))
}

// parse returns at least one call.
func parse(body []byte) (calls []call, batch bool) {
	body = bytes.TrimSpace(bytes.TrimPrefix(body, []byte("\ufeff")))
	if !json.Valid(body) {
		return []call{invalid(CodeParse, "parse error")}, false
	}
	if body[0] != '[' {
		return []call{parseCall(body)}, false
	}
	entries, err := split(body, maxBatch)
	if err != nil {
		return []call{invalid(CodeInvalidRequest, "batch too large")}, false
	} else if len(entries) == 0 {
		return []call{invalid(CodeInvalidRequest, "empty batch")}, false
	}
	for i, entry := range entries {
		calls = append(calls, parseCall(entry))
		calls[i].index = i
	}
	return calls, true
}

var errTooMany = errors.New("too many elements")

// split returns the elements of a valid JSON array, if it has at most limit.
func split(array []byte, limit int) (elements []json.RawMessage, err error) {
	dec := json.NewDecoder(bytes.NewReader(array))
	for _, err = dec.Token(); err == nil && dec.More(); {
		if len(elements) == limit {
			return nil, errTooMany
		}
		elements = append(elements, nil)
		err = dec.Decode(&elements[len(elements)-1])
	}
	return elements, err
}

func parseCall(raw []byte) (c call) {
	err := json.Unmarshal(raw, &c)
	if c.ID != nil && bytes.ContainsAny(c.ID[:1], "[{tf") {
		c.ID, err = nil, errors.ErrUnsupported
	}
	if err != nil || c.Version != "2.0" || c.Method == "" {
		if c.err = Errorf(CodeInvalidRequest, "invalid request"); c.ID == nil {
			c.ID = null
		}
	} else {
		c.arguments, c.err = parseArguments(c.Params)
	}
	return c
}

func parseArguments(params json.RawMessage) (Params, error) {
	if len(params) == 0 || bytes.Equal(params, null) {
		return nil, nil
	}
	if params[0] != '[' {
		return nil, Errorf(CodeInvalidParams, "non-array args")
	}
	arguments, err := split(params, maxArguments)
	if err != nil {
		return nil, Errorf(CodeInvalidParams, "too many arguments")
	}
	return arguments, nil
}
