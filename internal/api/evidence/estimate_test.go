package evidence

import (
	"errors"
	"os"
	"testing"

	"github.com/larchain/tracewell/internal/larchain/bundle"
)

// The first writer of format 2 made this file. Its call reads a slot that depends on the gas.
func TestAReleasedEstimateWithTheProofsOfItsSearchVerifies(t *testing.T) {
	root, rootErr := bundle.LoadRoot("testdata/v2-root.json")
	file, err := os.ReadFile("testdata/v2-estimate.evidence")
	if err = errors.Join(rootErr, err); err != nil {
		t.Fatal(err)
	}
	claim, err := VerifyState(root, file, nil)
	if err != nil {
		t.Fatal(err)
	}
	answer, err := claim.Answer(t.Context(), nil)
	if err != nil {
		t.Fatal(err)
	}
	if least, err := answer.Evidence(); err != nil || len(least) >= len(file) {
		t.Errorf("the answer needs %d of the file's %d bytes: %v", len(least), len(file), err)
	}
}
