//go:build open

package remote_test

import (
	"testing"

	"github.com/larchain/tracewell/internal/client/remote"
)

func TestEvidenceVerifiesOfflineUnderANewerPin(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		file := w.gateway(w.Root).evidence(t, "%d", w.Archive.Final())
		_, err := remote.New(remote.Config{Root: w.grow(14)}).Use(t.Context(), file)
		must(t, err)
	})
}
