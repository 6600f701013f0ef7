package proc_test

import (
	"io"
	"os"
	"os/exec"
	"testing"
)

func TestChildDiesWithKilledParent(t *testing.T) {
	cmd := exec.Command(os.Args[0])
	cmd.Env = append(os.Environ(), "PROC_TEST_PARENT=1")
	parent, out := start(t, cmd)
	parent.Kill()
	if _, err := io.ReadAll(out); err != nil {
		t.Errorf("the child still holds the pipe: %v", err)
	}
}
