package devnet

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"
)

// call makes one JSON-RPC call.
func call(ctx context.Context, url string, result any, method string, params ...any) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	body, err := json.Marshal(map[string]any{"jsonrpc": "2.0", "id": 1, "method": method, "params": append([]any{}, params...)})
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	reply := struct {
		Result any
		Error  *struct{ Message string }
	}{Result: result}
	if err = json.NewDecoder(response.Body).Decode(&reply); err == nil && reply.Error != nil {
		err = errors.New(reply.Error.Message)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", method, err)
	}
	return nil
}

type frame struct {
	Error string
	Calls []frame
}

func (f frame) size() int {
	size := 1
	for _, c := range f.Calls {
		size += c.size()
	}
	return size
}

// sampleTransaction picks a stored transaction that is worth looking at: one
// that succeeded, with as many calls as fit well on a screen.
func sampleTransaction(ctx context.Context, archive string, blocks uint64) (string, error) {
	const screenful = 8
	for block := blocks; block > 0; block-- {
		var traces []struct {
			TxHash string
			Result frame
		}
		err := call(ctx, archive, &traces, "debug_traceBlockByNumber", fmt.Sprintf("%#x", block), map[string]string{"tracer": "callTracer"})
		if err != nil {
			return "", fmt.Errorf("choosing a sample transaction: %w", err)
		}
		best, bestSize := "", -1
		for _, t := range traces {
			size := t.Result.size()
			if size > screenful || t.Result.Error != "" {
				size = 0
			}
			if size > bestSize {
				best, bestSize = t.TxHash, size
			}
		}
		if best != "" {
			return best, nil
		}
	}
	return "", errors.New("the stored blocks are all empty: ask for more --blocks")
}
