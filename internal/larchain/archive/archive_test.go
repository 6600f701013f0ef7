package archive_test

import (
	"testing"

	"github.com/larchain/tracewell/internal/larchain/archive"
)

func open(t testing.TB, c archive.Config) *archive.Archive {
	t.Helper()
	a, err := archive.Open(t.Context(), c)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { a.Close() })
	return a
}
