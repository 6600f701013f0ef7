// Package drive uses Tracewell as its users do, by JSON-RPC and on the command line.
package drive

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/larchain/tracewell/test/system/record"
)

// RefusalLimit is the time within which a gateway promises to refuse.
const RefusalLimit = 8 * time.Second

// A Call is the text of a JSON-RPC request.
type Call string

// NewCall writes a request. Its parameters must be plain JSON values.
func NewCall(method string, params ...any) Call {
	text, err := json.Marshal(map[string]any{"jsonrpc": "2.0", "id": 1, "method": method, "params": append([]any{}, params...)})
	if err != nil {
		panic(err)
	}
	return Call(text)
}

// Hex writes a JSON-RPC quantity.
func Hex(n uint64) string { return fmt.Sprintf("%#x", n) }

// Tracer is the options that name a tracer.
func Tracer(name string) map[string]any {
	if name == "structLogger" {
		return map[string]any{}
	}
	return map[string]any{"tracer": name}
}

// An Error is a JSON-RPC error.
type Error struct {
	Code    int
	Message string
	Data    json.RawMessage
}

func (e *Error) Error() string { return fmt.Sprintf("error %d: %s", e.Code, e.Message) }

// HTTP makes one request, and reads the whole response. Headers come as names and values in turn.
func HTTP(ctx context.Context, method, url, body string, headers ...string) (status int, response []byte, err error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, method, url, strings.NewReader(body))
	if err != nil {
		return 0, nil, err
	}
	req.Header.Set("Content-Type", "application/json")
	for ; len(headers) > 1; headers = headers[2:] {
		req.Header.Set(headers[0], headers[1])
	}
	req.Host = req.Header.Get("Host")
	resp, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(req)
	if err != nil {
		return 0, nil, err
	}
	defer resp.Body.Close()
	response, err = io.ReadAll(resp.Body)
	return resp.StatusCode, response, err
}

// Get fetches JSON.
func Get(ctx context.Context, url string, into any) error {
	_, body, err := HTTP(ctx, http.MethodGet, url, "")
	if err != nil {
		return err
	}
	return json.Unmarshal(body, into)
}

// A Node is the URL of a gateway or an archive.
type Node string

// Do makes a call, and decodes its result. The node's own errors are of type *Error.
func (n Node) Do(ctx context.Context, call Call, result any) error {
	status, body, err := HTTP(ctx, http.MethodPost, string(n), string(call))
	if err != nil {
		return err
	}
	var reply struct {
		JSONRPC string
		Result  json.RawMessage
		Error   *Error
	}
	if json.Unmarshal(body, &reply) != nil || reply.JSONRPC != "2.0" || (reply.Result == nil) == (reply.Error == nil) {
		return fmt.Errorf("not a JSON-RPC response: HTTP %d: %.200s", status, body)
	}
	if reply.Error != nil {
		return reply.Error
	}
	return json.Unmarshal(reply.Result, result)
}

// Null is the digest of the answer null.
var Null = digest([]byte("null"))

// Ask makes a call, and says what came of it.
func (n Node) Ask(ctx context.Context, call Call) record.Outcome {
	var result json.RawMessage
	err := n.Do(ctx, call, &result)
	if err == nil {
		return record.Outcome{Digest: digest(result)}
	}
	var refusal *Error
	var data struct {
		Reason  string
		Through *uint64
	}
	if errors.As(err, &refusal) && refusal.Code == -32002 && json.Unmarshal(refusal.Data, &data) == nil && data.Reason != "" {
		return record.Outcome{Refused: data.Reason, Message: refusal.Message, Through: data.Through}
	}
	return record.Outcome{Malformed: err.Error()}
}

// Reference gives the digest of an archive's answer, or "" if it has none. One that is too busy is asked again.
func (n Node) Reference(ctx context.Context, call Call) (string, error) {
	var result json.RawMessage
	var failure *Error
	err := n.Do(ctx, call, &result)
	for try := 0; try < 10 && errors.As(err, &failure) && strings.Contains(string(failure.Data), `"unavailable"`) && Sleep(ctx, time.Second); try++ {
		err = n.Do(ctx, call, &result)
	}
	if errors.As(err, &failure) || string(result) == "null" {
		return "", nil
	}
	return digest(result), err
}

// A Block is the hashes of a block and of its transactions.
type Block struct {
	Hash         string
	Transactions []string
}

// Block reads a block.
func (n Node) Block(ctx context.Context, number uint64) (Block, error) {
	var b Block
	err := n.Do(ctx, NewCall("eth_getBlockByNumber", Hex(number), false), &b)
	if err == nil && b.Hash == "" {
		err = fmt.Errorf("no block %d", number)
	}
	return b, err
}

func digest(result []byte) string { return fmt.Sprintf("%.12x", sha256.Sum256(result)) }

// Sleep waits, and reports whether the context is still live.
func Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}

// Await tries until try succeeds, and gives its last error if that takes too long.
func Await(ctx context.Context, limit time.Duration, try func() error) error {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	for {
		err := try()
		if err == nil {
			return nil
		}
		if !Sleep(ctx, 200*time.Millisecond) {
			return fmt.Errorf("after waiting up to %v: %w", limit, err)
		}
	}
}
