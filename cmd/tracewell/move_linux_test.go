package main

import (
	"context"
	"errors"
	"path/filepath"
	"testing"
)

func TestOnlyAMoveThatIsVouchedForPutsAnAttestersFolderInDoubt(t *testing.T) {
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	top := t.TempDir()
	run := func(name, word string) error {
		return (&attesterRunCmd{Data: filepath.Join(top, name), Source: "http://127.0.0.1:9", Seed: 1, StateScale: 0.01, Restored: word}).Run(ended)
	}
	noError(t, (&attesterInitCmd{Data: filepath.Join(top, "left")}).Run())
	shell(t, top, "cp -r left moved; ln -s left alias")
	if err := run("moved", ""); !inDoubt(err) {
		t.Fatalf("the copy gives %v", err)
	}
	noError(t, errors.Join(run("alias", ""), run("left", ""), run("moved", voucher(t, filepath.Join(top, "moved")))))
	if err := run("left", ""); !inDoubt(err) {
		t.Errorf("the old folder gives %v", err)
	}
	noError(t, run("moved", ""))
}
