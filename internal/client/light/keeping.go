package light

import (
	"context"
	"errors"
	"time"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/base/panics"
	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/proof/history"
)

// A disk can stall for any time, and nothing interrupts it. So the folder is
// used only in the background, and whoever waits for it does so for one of these.
const (
	openTimeout    = 3 * time.Second
	requestTimeout = 250 * time.Millisecond
	closeTimeout   = 10 * time.Second
)

var errStalled = errors.New("the disk of the state folder does not answer")

// A job is work in the background. A nil one has ended.
type job struct {
	began time.Time
	done  chan struct{}
	err   error
}

func inBackground(work func() error) *job {
	j := &job{began: time.Now(), done: make(chan struct{})}
	go func() {
		defer close(j.done)
		j.err = panics.Catch(work)
	}()
	return j
}

// awaitYoung waits until the job ends or has an age, or ctx ends.
func (j *job) awaitYoung(ctx context.Context, age time.Duration) {
	if j != nil && time.Since(j.began) < age {
		ctx, cancel := context.WithDeadline(ctx, j.began.Add(age))
		defer cancel()
		_ = j.await(ctx)
	}
}

// await returns the job's error, or errStalled if ctx ends first.
func (j *job) await(ctx context.Context) error {
	if j == nil {
		return nil
	}
	select {
	case <-j.done:
		return j.err
	case <-ctx.Done():
		return errStalled
	}
}

// begin loads the folder, for which it waits until ctx ends, and then adopts other pins' bans, for which it does not.
// A folder that fails its check, however late, is neither read nor written.
func (f *folder) begin(ctx context.Context, checking *job, into *fetch.Fetcher) {
	f.loading = inBackground(func() error {
		if <-checking.done; checking.err != nil {
			return checking.err
		}
		f.load(into)
		return nil
	})
	var adopting context.Context
	adopting, f.stopAdopting = context.WithCancel(context.Background())
	f.adopting = inBackground(func() error {
		if <-f.loading.done; f.loading.err != nil {
			return f.loading.err
		}
		f.adoptBans(adopting, into)
		if f.unmoved {
			_ = f.savePinnedBans(into)
		}
		return nil
	})
	_ = f.loading.await(ctx) // What comes later is still taken in.
}

// serve begins a request, and returns what ends it.
//
// A request of a new client gives a little of its time to the bans that are being adopted. At
// its end, what it has taught is saved, so that this survives a process that is killed.
func (c *Client) serve(ctx context.Context) (end func()) {
	f := c.folder
	if f == nil {
		return func() {}
	}
	f.adopting.awaitYoung(ctx, min(adoptTime, time.Since(f.adopting.began)+query.SoftTimeout(ctx)))
	return func() { f.keep(c.fetcher).awaitYoung(context.Background(), f.timeout) }
}

// keep has what is new saved, now and once more when the table has settled. It
// returns the job that does so, or nil. Failures are left for close to meet and report.
func (f *folder) keep(from *fetch.Fetcher) *job {
	f.mu.Lock()
	if f.settling == nil && !f.closed {
		f.settling = time.AfterFunc(settleTime, func() {
			f.mu.Lock()
			f.settling = nil
			f.mu.Unlock()
			f.startSaving(from)
		})
	}
	f.mu.Unlock()
	return f.startSaving(from)
}

func (f *folder) startSaving(from *fetch.Fetcher) *job {
	_, newBans := f.newBans(from)
	news := newBans || f.newRoutes(from) || f.newCheckpoint(from.Anchor())
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.more = f.more || news; news && !f.closed && f.saving == nil {
		f.saving = inBackground(func() error {
			<-f.loading.done
			for f.takeMore() {
				if f.loading.err != nil {
					continue
				}
				if _ = f.saveBans(from); f.newRoutes(from) {
					f.noteRoutes(from.Table())
					_ = f.saveRoutes(from)
				}
				if newest := from.Anchor(); f.newCheckpoint(newest) {
					f.noteCheckpoint(newest)
					_ = f.saveCheckpoint(from)
				}
			}
			return nil
		})
	}
	return f.saving
}

// takeMore reports whether the saving job has more to do. If not, that has ended.
func (f *folder) takeMore() (more bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if more, f.more = f.more && !f.closed, false; !more {
		f.saving = nil
	}
	return more
}

// newRoutes reports whether the routes have grown by half since they were saved, or those are no longer fresh.
func (f *folder) newRoutes(from *fetch.Fetcher) bool {
	t := from.Table()
	f.mu.Lock()
	defer f.mu.Unlock()
	return t.Version() != f.routes.version && (2*t.Len() > 3*f.routes.peers || time.Since(f.routes.at) > routesFresh)
}

// newCheckpoint reports whether a checkpoint is past the saved one.
func (f *folder) newCheckpoint(a history.Anchor) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return a.Size() > f.checkpoint
}

func (f *folder) noteCheckpoint(a history.Anchor) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.checkpoint = a.Size()
}

// close saves everything, for the last time.
func (f *folder) close(from *fetch.Fetcher) error {
	f.mu.Lock()
	if f.closed = true; f.settling != nil {
		f.settling.Stop()
	}
	saving := f.saving
	f.mu.Unlock()
	ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
	defer cancel()
	if err := errors.Join(f.adopting.await(ctx), saving.await(ctx)); ctx.Err() != nil {
		return errStalled
	} else if err != nil {
		return err
	}
	return inBackground(func() error { return f.save(from) }).await(ctx)
}
