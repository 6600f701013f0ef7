package devnet_test

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/lab/proc"
)

// once runs a small devnet to its first trace, and returns its log.
func once(t *testing.T, dir string) string {
	t.Helper()
	_, log := run(t, 0, "devnet", "--once", "--dir", dir, "--peers", "5", "--blocks", "3", "--block-interval", "0")
	return log
}

func TestTwoDevnetsOfOneSeedTrustNothingOfEachOther(t *testing.T) {
	a, b, copied := t.TempDir(), t.TempDir(), t.TempDir()
	if log := once(t, a); strings.Contains(log, "public") {
		t.Errorf("a new devnet says: %s", log)
	}
	must(t, os.CopyFS(copied, os.DirFS(a))) // which must be the same devnet
	once(t, b)
	_, m := startDevnet(t, copied, "--peers", "5", "--blocks", "20")
	if len(m.AttesterPIDs) != 4 {
		t.Errorf("the attesters are %v", m.AttesterPIDs)
	}
	evidence := filepath.Join(t.TempDir(), "evidence")
	run(t, 0, "trace", "--root", m.Root, "--state", t.TempDir(), "--evidence", evidence, "20")
	run(t, 0, "verify", "--root", filepath.Join(a, "root.json"), evidence)
	run(t, 3, "verify", "--root", filepath.Join(b, "root.json"), evidence)
}

// testdata/released has what a release's devnet wrote, without its peers' folders.
func TestAReleasesDevnetKeepsItsKeysAndSaysThatTheyArePublic(t *testing.T) {
	dir := t.TempDir()
	must(t, os.CopyFS(dir, os.DirFS("testdata/released")))
	before, err := os.ReadFile(filepath.Join(dir, "root.json"))
	must(t, err)
	for range 2 {
		if log := once(t, dir); !strings.Contains(log, "keys are public") {
			t.Errorf("it says: %s", log)
		}
	}
	// A peer gets another port if its own is taken.
	_, keysAndPin, _ := bytes.Cut(before, []byte(`"attesters"`))
	if after, err := os.ReadFile(filepath.Join(dir, "root.json")); err != nil || !bytes.HasSuffix(after, keysAndPin) {
		t.Errorf("the root file is now %s: %v", after, err)
	}
}

func TestACopySignsNoSecondHistory(t *testing.T) {
	dir, backup := t.TempDir(), t.TempDir()
	refuses := func(dir, why string) {
		if _, log := run(t, 1, "devnet", "--once", "--dir", dir, "--peers", "5", "--blocks", "3"); !strings.Contains(log, why) {
			t.Errorf("it says: %s", log)
		}
	}
	once(t, dir)
	must(t, os.CopyFS(backup, os.DirFS(dir)))
	d, _ := startDevnet(t, dir, "--peers", "5", "--blocks", "6")
	refuses(backup, "the same keys")
	proc.Stop(time.Minute, d.Process)
	peers := filepath.Join(backup, "peers")
	must(t, errors.Join(os.RemoveAll(peers), os.Rename(filepath.Join(dir, "peers"), peers)))
	refuses(backup, "the peers know of block 6")
}

func TestABackupThatIsUnpackedOverItsFolderDoesNotStart(t *testing.T) {
	dir, backup, later := t.TempDir(), t.TempDir(), t.TempDir()
	unpack := func(from, to string) { must(t, exec.CommandContext(t.Context(), "cp", "-r", from+"/.", to).Run()) }
	once(t, dir)
	unpack(dir, backup)
	unpack(backup, dir)
	once(t, dir) // nothing newer was there
	run(t, 0, "devnet", "--once", "--dir", dir, "--peers", "5", "--blocks", "20")
	// Only the peers keep what is newer, as if nothing else had recorded the later run.
	unpack(filepath.Join(dir, "peers"), filepath.Join(later, "peers"))
	unpack(backup, dir)
	unpack(backup, later)
	for _, dir := range []string{dir, dir, later} {
		if _, log := run(t, 1, "devnet", "--once", "--dir", dir, "--peers", "5", "--blocks", "3"); !strings.Contains(log, "into an empty folder") {
			t.Errorf("it says: %s", log)
		}
	}
}
