package attester

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/larchain/tracewell/internal/storage/disk"
)

func TestACopyShowsWithoutTimesOfCreation(t *testing.T) {
	t.Cleanup(func() { disk.Statx, disk.NameToHandleAt = unix.Statx, unix.NameToHandleAt })
	// At worst, each new file gets the same inode.
	disk.Statx = func(_ int, _ string, _, _ int, s *unix.Statx_t) error {
		*s = unix.Statx_t{Mask: unix.STATX_INO, Ino: 12}
		return nil
	}
	path := filepath.Join(t.TempDir(), MarkFile)
	expect := func(what string, want Provenance) {
		if _, got, err := ReadMark(path); got != want || err != nil {
			t.Errorf("%s gives %v, %v; want %v", what, got, err, want)
		}
	}
	check(Mark{Size: 1}.Write(path))
	backup, err := os.ReadFile(path)
	check(err)
	check(Mark{Size: 2}.Write(path))
	if _, _, err := disk.NameToHandleAt(unix.AT_FDCWD, path, 0); err == nil {
		expect("the last mark", Original)
	}
	check(os.WriteFile(path, backup, 0o600))
	expect("an older one in its place", Copied)

	disk.NameToHandleAt = func(int, string, int) (unix.FileHandle, int, error) { return unix.FileHandle{}, 0, unix.EOPNOTSUPP }
	check(Mark{Size: 3}.Write(path))
	expect("one that has no handle either", Copied)
}

func TestNoCrashLeavesALinkThatPassesForTheOriginal(t *testing.T) {
	for _, renamed := range []bool{false, true} {
		dir, backup := t.TempDir(), filepath.Join(t.TempDir(), MarkFile)
		path, crash := filepath.Join(dir, MarkFile), errors.New("crash")
		expect := func(what string, want Provenance) {
			if _, got, err := ReadMark(path); got != want || err != nil {
				t.Errorf("renamed: %v; %s gives %v, %v; want %v", renamed, what, got, err, want)
			}
		}
		check(errors.Join(Mark{Size: 1}.Write(path), os.Link(path, backup)))
		err := supersede(path, nil, func() error {
			if renamed {
				check(errors.Join(Mark{Size: 2}.Write(path+"2"), os.Rename(path+"2", path)))
			}
			return crash
		})
		if !errors.Is(err, crash) {
			t.Fatal(err)
		}
		expect("a restart", Original)
		check(Mark{Size: 3}.Write(path))
		expect("the next mark", Original)
		if left, err := os.ReadDir(dir); err != nil || len(left) != 1 {
			t.Errorf("the folder has %v: %v", left, err)
		}
		check(os.Rename(backup, path))
		expect("the backup", Copied)
	}
}
