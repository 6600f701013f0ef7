package machine_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/larchain/tracewell/test/system/machine"
)

// A power cut that lost nothing would let a peer pass that never syncs. This test needs root.
func TestAPowerCutLosesWhatWasNotSynced(t *testing.T) {
	disk, err := machine.NewDisk(filepath.Join(t.TempDir(), "disk"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := disk.Remove(); err != nil {
			t.Error(err)
		}
	})
	synced, unsynced := filepath.Join(disk.Dir, "synced"), filepath.Join(disk.Dir, "unsynced")
	write := func(path string) error { return os.WriteFile(path, []byte("data"), 0o644) }
	if err := errors.Join(write(synced), disk.Sync(), write(unsynced), disk.CutPower()); err != nil {
		t.Fatal(err)
	}
	for path, want := range map[string]string{synced: "data", unsynced: ""} {
		if got, _ := os.ReadFile(path); string(got) != want {
			t.Errorf("%s holds %q, want %q", path, got, want)
		}
	}
}
