// Package jsonrpc serves JSON-RPC 2.0 over HTTP and WebSocket, with go-ethereum's limits and
// error codes. A result may be streamed, so its size costs no memory.
package jsonrpc

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
)

// A Method answers one request. Its result is a [Stream], or anything that
// [json.Marshal] takes. An error that is no [*Error] gets [CodeServer], and so does a panic: viem takes -32603 for a revert.
type Method func(ctx context.Context, params Params) (any, error)

// Methods holds methods by name.
type Methods map[string]Method

// A Stream is a result that writes its own JSON. If it fails early, the caller
// gets the error. If it fails after much was sent, the connection is broken,
// so that no client takes a part for the whole. Its context has no deadline,
// and ends when the caller hangs up, but carries the call's task.
type Stream func(ctx context.Context, w io.Writer) error

// Error codes, as go-ethereum uses them.
const (
	CodeParse            = -32700
	CodeInvalidRequest   = -32600
	CodeMethodNotFound   = -32601
	CodeInvalidParams    = -32602
	CodeServer           = -32000
	CodeUnavailable      = -32002
	CodeResponseTooLarge = -32003
)

// An Error is a JSON-RPC error object.
type Error struct {
	Code    int    `json:"code"`
	Message string `json:"message"`
	Data    any    `json:"data,omitempty"`
}

func (e *Error) Error() string { return e.Message }

// Errorf returns an error whose message is formatted as by [fmt.Sprintf].
func Errorf(code int, format string, args ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, args...)}
}

// Params are a request's arguments, by position.
type Params []json.RawMessage

// Read decodes the arguments into the pointers. The first required ones must be
// present and not null; the others keep their values if they are not.
func (p Params) Read(required int, into ...any) error {
	if len(p) > len(into) {
		return Errorf(CodeInvalidParams, "too many arguments, want at most %d", len(into))
	}
	for i, dst := range into {
		if i >= len(p) || bytes.Equal(p[i], null) {
			if i < required {
				return Errorf(CodeInvalidParams, "missing value for required argument %d", i)
			}
			continue
		}
		if err := json.Unmarshal(p[i], dst); err != nil {
			return Errorf(CodeInvalidParams, "invalid argument %d: %v", i, err)
		}
	}
	return nil
}

var null = []byte("null")
