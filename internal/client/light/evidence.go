package light

import (
	"github.com/larchain/tracewell/internal/api/evidence"
	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/proof/history"
)

// Verify checks an evidence file against a root, without any network. The result
// shares the file's memory. Every error is a [*query.Refusal].
func Verify(root *history.Root, file []byte) (*query.Result, error) {
	claim, err := evidence.Verify(root, file)
	if err != nil {
		return nil, refusal(err, "the root file does not prove this evidence")
	}
	return &query.Result{Block: blockOf(claim.Block, func(int) ([]byte, error) { return file, nil }), Index: claim.Index}, nil
}
