package retirement_test

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/peer/retirement"
	"github.com/larchain/tracewell/internal/storage/disk"
)

// A slowPeer hands over one shard a minute.
type slowPeer struct {
	left atomic.Int64
	// A damaged one cannot hand over its last shard, unless it may abandon that.
	damaged bool
	abandon atomic.Bool
}

func (p *slowPeer) SetAbandon(abandon bool) { p.abandon.Store(abandon) }

func (p *slowPeer) Abandoned() []string {
	return map[bool][]string{true: {"the bundles of blocks 3 7", "some locators of blocks 9"}}[p.damaged]
}

// request asks for a retirement that may give up nothing.
func request(t *testing.T, path string, report func(retirement.Progress)) error {
	abandoned, err := retirement.Request(t.Context(), path, false, report)
	if len(abandoned) > 0 {
		t.Errorf("it gave up %q", abandoned)
	}
	return err
}

func (p *slowPeer) ShardsLeft() int { return int(p.left.Load()) }

// Progress has an obstacle at the last shard.
func (p *slowPeer) Progress() retirement.Progress {
	return retirement.Progress{Left: p.ShardsLeft(), Obstacle: map[int]string{1: "a line is down"}[p.ShardsLeft()]}
}

func (p *slowPeer) Retire(ctx context.Context) error {
	for p.left.Load() > 0 {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(time.Minute):
		}
		if p.left.Load() > 1 || !p.damaged || p.abandon.Load() {
			p.left.Add(-1)
		}
	}
	return nil
}

// run holds the folder and serves requests for at most limit.
func run(t *testing.T, path string, p *slowPeer, limit time.Duration) <-chan error {
	dir, err := disk.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	result := make(chan error, 1)
	go func() {
		ctx, cancel := context.WithTimeout(t.Context(), limit)
		defer cancel()
		err := retirement.Await(ctx, dir, p)
		dir.Close()
		result <- err
	}()
	return result
}

func TestRetirementOutlastsARestart(t *testing.T) {
	path := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		p := &slowPeer{}
		p.left.Store(3)
		if err := <-run(t, path, p, time.Hour); !errors.Is(err, context.DeadlineExceeded) || p.ShardsLeft() != 3 {
			t.Fatalf("with no request: %v, %d shards left", err, p.ShardsLeft())
		}

		var seen []int
		var obstacles []string
		report := func(p retirement.Progress) {
			seen, obstacles = slices.Compact(append(seen, p.Left)), slices.Compact(append(obstacles, p.Obstacle))
		}
		interrupted := run(t, path, p, 90*time.Second)
		if err := request(t, path, report); !errors.Is(err, retirement.ErrNotRunning) || <-interrupted == nil || retirement.Done(path) {
			t.Fatalf("with a peer that stops half-way: %v", err)
		}

		resumed := run(t, path, p, time.Hour)
		time.Sleep(time.Second)
		if err := errors.Join(request(t, path, report), <-resumed); err != nil || !retirement.Done(path) {
			t.Fatalf("after the restart: %v", err)
		}
		if !slices.Equal(seen, []int{3, 2, 1, 0}) || !slices.Equal(obstacles, []string{"", "a line is down", ""}) {
			t.Errorf("progress = %v, waiting for %q", seen, obstacles)
		}
	})
}

func TestOnlyTheLastRequestMayAbandon(t *testing.T) {
	path := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		p := &slowPeer{damaged: true}
		p.left.Store(2)
		ask := func(abandon bool, limit time.Duration) ([]string, error) {
			ctx, cancel := context.WithTimeout(t.Context(), limit)
			defer cancel()
			return retirement.Request(ctx, path, abandon, func(retirement.Progress) {})
		}
		awaited := run(t, path, p, time.Hour)
		if _, err := ask(true, 10*time.Second); err == nil {
			t.Fatal("it retired at once")
		}
		if _, err := ask(false, 5*time.Minute); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("after the leave to abandon was withdrawn: %v", err)
		}
		if abandoned, err := ask(true, 2*time.Minute); errors.Join(err, <-awaited) != nil || !slices.Equal(abandoned, p.Abandoned()) {
			t.Fatalf("it gave up %q: %v", abandoned, err)
		}
		if abandoned, err := ask(false, time.Minute); err != nil || !slices.Equal(abandoned, p.Abandoned()) {
			t.Errorf("a later request is told of %q: %v", abandoned, err)
		}
	})
}

func TestAFullDiskDoesNotHideThatDataWasGivenUp(t *testing.T) {
	path := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		dir, err := disk.Open(path)
		if err != nil {
			t.Fatal(err)
		}
		awaited := make(chan error)
		go func() {
			awaited <- errors.Join(retirement.Await(t.Context(), fullDisk{dir}, &slowPeer{damaged: true}), dir.Close())
		}()
		abandoned, err := retirement.Request(t.Context(), path, true, func(retirement.Progress) {})
		if err = errors.Join(err, <-awaited); err != nil || len(abandoned) == 0 {
			t.Errorf("it gave up %q: %v", abandoned, err)
		}
	})
}

// A fullDisk has no block for any write.
type fullDisk struct{ disk.FS }

func (fullDisk) WriteAt(string, []byte, int64) error { return disk.ErrFull }

func TestRetirementEndsOnAFullDisk(t *testing.T) {
	path := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		dir, err := disk.Open(path)
		if err != nil {
			t.Fatal(err)
		}
		p, awaited := &slowPeer{}, make(chan error)
		p.left.Store(1)
		go func() {
			awaited <- errors.Join(retirement.Await(t.Context(), fullDisk{dir}, p), dir.Close())
		}()
		err = errors.Join(request(t, path, func(retirement.Progress) {}), <-awaited)
		if err != nil || p.ShardsLeft() != 0 || !retirement.Done(path) {
			t.Errorf("%d shards are left: %v", p.ShardsLeft(), err)
		}
	})
}

// A foreignRequest is a full disk, on which the request is another user's until it is replaced.
type foreignRequest struct {
	disk.FS
	replaced bool
}

func (d *foreignRequest) WriteAt(name string, p []byte, off int64) error {
	if len(p) > 0 {
		return disk.ErrFull
	}
	return d.FS.WriteAt(name, p, off)
}

func (d *foreignRequest) Truncate(name string, size int64) error {
	if name == retirement.File && !d.replaced {
		return fs.ErrPermission
	}
	return d.FS.Truncate(name, size)
}

func (d *foreignRequest) Rename(from, to string) error {
	err := d.FS.Rename(from, to)
	d.replaced = d.replaced || err == nil && to == retirement.File
	return err
}

func TestAnotherUsersRequestEndsOnAFullDisk(t *testing.T) {
	path := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		dir, err := disk.Open(path)
		if err != nil {
			t.Fatal(err)
		}
		p, awaited := &slowPeer{}, make(chan error)
		go func() {
			awaited <- errors.Join(retirement.Await(t.Context(), &foreignRequest{FS: dir}, p), dir.Close())
		}()
		if err = errors.Join(request(t, path, func(retirement.Progress) {}), <-awaited); err != nil || !retirement.Done(path) {
			t.Error(err)
		}
	})
}
