//go:build open

package bundle_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/larchain/tracewell/internal/proof/item"
)

// See journal/bugs/part-read-after-the-deadline.md.
func TestALieBeyondWhereALongRunIsHaltedIsDetected(t *testing.T) {
	header, parts := spinning(t)
	if err := feedLate(t, header, parts[:1], item.Part{Data: append(slices.Clone(parts[1].Data), 0)}); !errors.Is(err, item.ErrInvalid) {
		t.Errorf("a part with a spare byte gives %v", err)
	}
}
