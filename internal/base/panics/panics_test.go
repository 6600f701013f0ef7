package panics_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/larchain/tracewell/internal/base/panics"
)

func faulty() { panic("broken") }

func TestPanicReachesTheOwnerWithItsStack(t *testing.T) {
	err := panics.Catch(func() error {
		var outer, inner panics.Group
		outer.Go(func() {
			inner.Go(faulty)
			inner.Wait()
		})
		outer.Wait()
		return nil
	})
	if caught, ok := errors.AsType[*panics.Error](err); !ok || caught.Value != "broken" || !strings.Contains(string(caught.Stack), "faulty") {
		t.Errorf("got %v", err)
	}
}
