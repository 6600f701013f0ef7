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
type slowPeer struct{ left atomic.Int64 }

func (p *slowPeer) ShardsLeft() int { return int(p.left.Load()) }

// Progress has an obstacle at the last shard.
func (p *slowPeer) Progress() retirement.Progress {
	return retirement.Progress{Left: p.ShardsLeft(), Obstacle: map[int]string{1: "a line is down"}[p.ShardsLeft()]}
}

func (p *slowPeer) Retire(ctx context.Context) error {
	for ; p.left.Load() > 0; p.left.Add(-1) {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(time.Minute):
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
		err := retirement.Await(ctx, dir, p.Retire, p.Progress)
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
		if err := retirement.Request(t.Context(), path, report); !errors.Is(err, retirement.ErrNotRunning) || <-interrupted == nil || retirement.Done(path) {
			t.Fatalf("with a peer that stops half-way: %v", err)
		}

		resumed := run(t, path, p, time.Hour)
		time.Sleep(time.Second)
		if err := errors.Join(retirement.Request(t.Context(), path, report), <-resumed); err != nil || !retirement.Done(path) {
			t.Fatalf("after the restart: %v", err)
		}
		if !slices.Equal(seen, []int{3, 2, 1, 0}) || !slices.Equal(obstacles, []string{"", "a line is down", ""}) {
			t.Errorf("progress = %v, waiting for %q", seen, obstacles)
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
			awaited <- errors.Join(retirement.Await(t.Context(), fullDisk{dir}, p.Retire, p.Progress), dir.Close())
		}()
		err = errors.Join(retirement.Request(t.Context(), path, func(retirement.Progress) {}), <-awaited)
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
			awaited <- errors.Join(retirement.Await(t.Context(), &foreignRequest{FS: dir}, p.Retire, p.Progress), dir.Close())
		}()
		if err = errors.Join(retirement.Request(t.Context(), path, func(retirement.Progress) {}), <-awaited); err != nil || !retirement.Done(path) {
			t.Error(err)
		}
	})
}
