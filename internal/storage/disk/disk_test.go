package disk_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openDir(t *testing.T, path string) *disk.Dir {
	t.Helper()
	dir, err := disk.Open(path)
	must(t, err)
	t.Cleanup(func() { dir.Close() })
	return dir
}

// step makes one random call, and describes what came of it.
func step(fsys disk.FS, rng *rand.Rand) string {
	name, other := fmt.Sprint(rng.IntN(3)), fmt.Sprint(3+rng.IntN(2))
	off, p := rng.Int64N(10_000), bytes.Repeat([]byte{byte(rng.Uint32())}, 1+rng.IntN(6000))
	var err error
	switch rng.IntN(12) {
	case 0:
		size, _ := fsys.Size(name)
		err = fsys.Truncate(name, min(off, size))
	case 1:
		err = fsys.Rename(name, other)
	case 2:
		err = fsys.Rename(other, name)
	case 3:
		err = fsys.Remove(name)
	case 4:
		err = errors.Join(fsys.Sync(name), fsys.SyncDir())
	case 5, 6, 7:
		err = fsys.WriteAt(name, p, off)
	default:
		if err = fsys.ReadAt(name, p, off); err != nil {
			p = nil
		}
	}
	sizes, listErr := disk.List(fsys)
	return fmt.Sprintf("%t %t %t %v %v %x", err == nil, errors.Is(err, fs.ErrNotExist), errors.Is(err, io.ErrUnexpectedEOF), sizes, listErr, p)
}

func TestEveryDiskActsLikeTheRealOne(t *testing.T) {
	quota, err := disk.NewQuota(disktest.NewMem(), 1<<30)
	must(t, err)
	dir := openDir(t, t.TempDir())
	others := []disk.FS{disktest.NewMem(), disktest.NewVolatile(disktest.NewMem()), quota}
	for seed := range uint64(1500) {
		want := step(dir, rand.New(rand.NewPCG(seed, 0)))
		for _, other := range others {
			if got := step(other, rand.New(rand.NewPCG(seed, 0))); got != want {
				t.Fatalf("step %d: %T gave %.80s, want %.80s", seed, other, got, want)
			}
		}
		recount, err := disk.NewQuota(quota.FS, 1<<30)
		must(t, err)
		if quota.Used() != recount.Used() {
			t.Fatalf("step %d: the quota counts %d bytes, and the folder has %d", seed, quota.Used(), recount.Used())
		}
	}
}

func TestOneProcessHoldsAFolder(t *testing.T) {
	path := filepath.Join(t.TempDir(), "new", "folder")
	first := openDir(t, path)
	must(t, disk.Replace(first, "a", []byte("one")))
	if _, err := disk.Open(path); !errors.Is(err, disk.ErrLocked) {
		t.Errorf("a second Open = %v", err)
	}
	reader, err := disk.Inspect(path)
	must(t, err)
	defer reader.Close()
	if got, err := disk.ReadFile(reader, "a"); string(got) != "one" {
		t.Errorf("Inspect read %q, %v", got, err)
	}
	must(t, first.Close())
	openDir(t, path)
}

func TestAFailedSyncGivesUpOnItsPages(t *testing.T) {
	mem, page := disktest.NewMem(), bytes.Repeat([]byte("x"), 4096)
	expect := func(when string, cached, saved int) {
		t.Helper()
		read, _ := disk.ReadFile(mem, "a")
		medium, _ := disk.ReadFile(mem.Clone().PowerLoss(nil), "a")
		if c, s := bytes.Count(read, page[:1]), bytes.Count(medium, page[:1]); c != cached*4096 || s != saved*4096 {
			t.Errorf("%s, reads saw %d bytes, and the medium has %d", when, c, s)
		}
	}
	// The medium has had the first two of three pages.
	must(t, errors.Join(mem.WriteAt("a", make([]byte, 8192), 0), mem.Sync("a"), mem.SyncDir(), mem.WriteAt("a", bytes.Repeat(page, 3), 0)))
	mem.FailWriteback()
	if mem.Sync("a") == nil {
		t.Error("the failure was not reported")
	}
	must(t, errors.Join(mem.WriteAt("a", page[:1], 0), mem.Sync("a")))
	expect("with an old page written again", 3, 1)
	must(t, errors.Join(mem.WriteAt("a", page, 8192), mem.Uncache("a"), mem.Sync("a")))
	expect("with the new page written again", 2, 1)
	must(t, mem.Uncache("a"))
	expect("out of the cache", 1, 1)
	must(t, errors.Join(mem.WriteAt("a", page, 8192), mem.Sync("a")))
	expect("with the new page written once more", 2, 2)
}

func TestReplaceIsAtomicAndDurable(t *testing.T) {
	old, next := bytes.Repeat([]byte("o"), 9000), bytes.Repeat([]byte("n"), 5000)
	for crashAt, done := 0, false; !done; crashAt++ {
		mem, n := disktest.NewMem(), 0
		must(t, disk.Replace(mem, "a", old))
		mem.SetFault(func(disktest.Op, string) error {
			if n++; n > crashAt {
				return disktest.ErrPowerLost
			}
			return nil
		})
		done = disk.Replace(mem, "a", next) == nil
		for seed := range uint64(20) {
			got, err := disk.ReadFile(mem.Clone().PowerLoss(rand.New(rand.NewPCG(seed, 0))), "a")
			if !bytes.Equal(got, next) && (done || !bytes.Equal(got, old)) {
				t.Fatalf("crash at %d, seed %d: the file has %d bytes, %v", crashAt, seed, len(got), err)
			}
		}
	}
}

func TestReplaceFailsInAFolderThatWasSwapped(t *testing.T) {
	path := filepath.Join(t.TempDir(), "folder")
	dir := openDir(t, path)
	must(t, errors.Join(os.Rename(path, path+".old"), os.Mkdir(path, 0o700)))
	err := disk.Replace(dir, "a", []byte("one"))
	if strays, _ := os.ReadDir(path); !errors.Is(err, disk.ErrDetached) || len(strays) > 0 {
		t.Errorf("Replace = %v, and left %v in the new folder", err, strays)
	}
}

func TestWhatIsNotSyncedIsLost(t *testing.T) {
	write := func(fsys disk.FS) {
		must(t, errors.Join(
			fsys.WriteAt("kept", []byte("synced"), 0), fsys.Sync("kept"), fsys.SyncDir(),
			fsys.WriteAt("kept", []byte(" and not"), 6),
			fsys.WriteAt("unnamed", []byte("x"), 0), fsys.Sync("unnamed")))
	}
	mem, under := disktest.NewMem(), disktest.NewMem()
	write(mem)
	if sizes, _ := disk.List(mem.PowerLoss(nil)); !maps.Equal(sizes, map[string]int64{"kept": 6}) {
		t.Errorf("power loss left %v", sizes)
	}
	if err := mem.SyncDir(); !errors.Is(err, disktest.ErrPowerLost) {
		t.Errorf("the old disk answers %v", err)
	}
	volatile := disktest.NewVolatile(under)
	write(volatile)
	killed, _ := under.Size("kept")
	must(t, volatile.Flush())
	if flushed, _ := under.Size("kept"); killed != 6 || flushed != 14 {
		t.Errorf("a kill would leave %d bytes, and %d after Flush", killed, flushed)
	}
}

func TestQuota(t *testing.T) {
	mem := disktest.NewMem()
	must(t, errors.Join(mem.WriteAt("a", make([]byte, 100_000), 0), mem.WriteAt("b", make([]byte, 100_000), 0)))
	q, err := disk.NewQuota(mem, 50_000)
	must(t, err)
	refused := func(size int) {
		t.Helper()
		if err := disk.Replace(q, "c", make([]byte, size)); !errors.Is(err, disk.ErrFull) {
			t.Fatalf("writing %d bytes = %v", size, err)
		}
	}
	refused(1)
	q.Stretch(100_000)
	refused(1)
	must(t, errors.Join(q.Remove("a"), disk.Replace(q, "b", make([]byte, 20_000))))
	q.Stretch(0)
	refused(30_000)
	must(t, disk.Replace(q, "c", make([]byte, 20_000)))
	refused(20_000) // The old and the new would not both fit.
}

func TestBytes(t *testing.T) {
	for text, want := range map[string]disk.Bytes{
		"5GB": 5e9, "5 GB": 5e9, " 5gb\r\n": 5e9, "5G": 5e9, "1.5 TB": 15e11, ".5GB": 5e8, "512MiB": 512 << 20, "40000000": 4e7, "7 B": 7,
		"": -1, "GB": -1, "-5GB": -1, "1,5GB": -1, "5 gigs": -1, "5iB": -1, "99999999TB": -1,
	} {
		got := disk.Bytes(-1)
		if err := got.UnmarshalText([]byte(text)); got != want || (err != nil) != (want < 0) {
			t.Errorf("%q = %d, %v; want %d", text, got, err, want)
		}
	}
	for size, want := range map[disk.Bytes]string{0: "0 B", 999: "999 B", 999_600: "1 MB", 5e9: "5 GB", 1234e6: "1.23 GB"} {
		if size.String() != want {
			t.Errorf("%d = %q, want %q", size, size, want)
		}
	}
}

func FuzzBytes(f *testing.F) {
	for _, text := range []string{"5 GB", "1.5tib", ".5k", "4611686018427387903", "-1"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var size disk.Bytes
		if size.UnmarshalText([]byte(text)) == nil && (size < 0 || size.String() == "") {
			t.Errorf("%q reads as %d", text, size)
		}
	})
}
