package jsonrpc

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/larchain/tracewell/internal/pipeline"
)

// Limits on one HTTP request. They are go-ethereum's.
const (
	maxBodySize      = 5 << 20
	maxBatch         = 1000
	maxBatchResponse = 25_000_000
)

// maxRequests bounds the HTTP requests in progress. Others wait their turn.
const maxRequests = 256

// A Server is an [http.Handler] for JSON-RPC.
type Server struct {
	methods Methods
	timeout time.Duration
	window  int
	turns   chan struct{}
	room    *semaphore.Weighted // of bodyRoom bytes
}

// NewServer returns a server that gives the methods of one HTTP request timeout
// between them, and runs up to window entries of a batch at once.
func NewServer(methods Methods, timeout time.Duration, window int) *Server {
	return &Server{methods, timeout, window, make(chan struct{}, maxRequests), semaphore.NewWeighted(bodyRoom)}
}

// An outcome is the answer to one request, not yet written.
type outcome struct {
	id     json.RawMessage // nil for a notification, which gets no answer
	result any
	err    error
}

func failure(code int, message string) outcome {
	return outcome{id: null, err: &Error{Code: code, Message: message}}
}

func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	ctx, cancel := context.WithTimeout(r.Context(), s.timeout)
	defer cancel()
	body, taken, err := s.readBody(ctx, w, r)
	defer s.room.Release(taken)
	if err != nil {
		refuseBody(w, r, err)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	out := &response{ctx: r.Context(), w: w}

	select {
	case s.turns <- struct{}{}:
		defer func() { <-s.turns }()
	case <-ctx.Done():
		// The methods still run, to fail at once in their own words.
	}
	body = bytes.TrimSpace(bytes.TrimPrefix(body, []byte("\ufeff")))
	switch {
	case !json.Valid(body):
		out.add(failure(CodeParse, "parse error"))
	case body[0] == '[':
		s.serveBatch(ctx, out, body)
	default:
		out.add(s.call(ctx, body))
	}
	out.close()
}

func (s *Server) serveBatch(ctx context.Context, out *response, body []byte) {
	batch, err := splitBatch(body)
	if err != nil {
		out.add(failure(CodeInvalidRequest, err.Error()))
		return
	}
	out.batch = true
	answer := func(_ context.Context, raw json.RawMessage) outcome { return s.call(ctx, raw) }
	for o := range pipeline.Map(out.ctx, slices.Values(batch), s.window, answer) {
		if out.size() > maxBatchResponse {
			o.err = Errorf(CodeResponseTooLarge, "response too large")
		}
		out.add(o)
	}
}

// splitBatch returns the elements of a valid JSON array.
func splitBatch(body []byte) ([]json.RawMessage, error) {
	dec := json.NewDecoder(bytes.NewReader(body))
	if _, err := dec.Token(); err != nil {
		return nil, err
	}
	var batch []json.RawMessage
	for dec.More() {
		if len(batch) == maxBatch {
			return nil, errors.New("batch too large")
		}
		var raw json.RawMessage
		if err := dec.Decode(&raw); err != nil {
			return nil, err
		}
		batch = append(batch, raw)
	}
	if len(batch) == 0 {
		return nil, errors.New("empty batch")
	}
	return batch, nil
}

func (s *Server) call(ctx context.Context, raw json.RawMessage) outcome {
	var req struct {
		Version string          `json:"jsonrpc"`
		ID      json.RawMessage `json:"id"`
		Method  string          `json:"method"`
		Params  json.RawMessage `json:"params"`
	}
	err := json.Unmarshal(raw, &req)
	validID := req.ID == nil || !bytes.ContainsAny(req.ID[:1], "[{tf")
	if err != nil || req.Version != "2.0" || req.Method == "" || !validID {
		o := failure(CodeInvalidRequest, "invalid request")
		if validID && req.ID != nil {
			o.id = req.ID
		}
		return o
	}
	o := outcome{id: req.ID}
	var params Params
	if method := s.methods[req.Method]; method == nil {
		o.err = Errorf(CodeMethodNotFound, "the method %.100s does not exist/is not available", req.Method)
	} else if req.Params != nil && json.Unmarshal(req.Params, &params) != nil {
		o.err = Errorf(CodeInvalidParams, "non-array args")
	} else {
		o.result, o.err = method(ctx, params)
	}
	return o
}
