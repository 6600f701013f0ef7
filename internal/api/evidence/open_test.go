//go:build open

package evidence

import (
	"testing"

	"github.com/larchain/tracewell/internal/larchain/bundle/bundletest"
)

func TestEvidenceOfAForkThatSharesNoNodeWithThePinIsRefused(t *testing.T) {
	root := grown(bundletest.NewChain(2), 900, attesters).Root(4)
	if _, err := Verify(root, written(t, 8, bundletest.Tour, 2)); err == nil {
		t.Error("evidence of another history is verified")
	}
}
