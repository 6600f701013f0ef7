package runner

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"runtime/debug"
	"strconv"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/bridge"
	"github.com/larchain/tracewell/internal/lab/plan"
	"github.com/larchain/tracewell/internal/lab/record"
)

// A load ends with its slowest slice, and every slice reads from the slowest machine. An operator would stop
// that machine's bridge, and run its slice elsewhere. Nobody can watch a thousand, so the machines do it themselves.

const (
	backupPath = "/lab/backup/"
	// In the first headStart of a load, bridges differ by their surveys and not by their machines.
	headStart   = 30 * time.Second
	backupEvery = 5 * time.Second
	// logEvery is how often the log says how far a slice is, in thousandths of its bundles.
	logEvery = 30 * time.Second
	// A machine is given up after backupTries calls in a row have failed. The caller may be starved, so each has long.
	backupTries, backupTimeout = 3, time.Minute
)

// outruns reports whether a machine should take another's slice, given the thousandths of their bundles that they have read.
// Only reading is up to the machine: a slice that waits for its peers would wait anywhere. Slow sources may hold up a fifth.
func outruns(own, theirs int) bool { return own >= 800 && 3*theirs < own }

// A backup is the one slice that a machine may run for another.
type backup struct {
	mu      sync.Mutex
	slice   *slice
	running sync.WaitGroup
}

// backupNews is the answer to a machine that has given its slice away.
type backupNews struct {
	// Stored counts the bundles with five signers.
	Stored int `json:"stored"`
	// Entries is empty until the slice is placed. It then has the lab's count, for that machine's record.
	Entries []record.Entry `json:"entries"`
	Ended   bool           `json:"ended"`
}

// serveBackup answers with null unless the machine runs the caller's slice.
func (s *share) serveBackup(w http.ResponseWriter, r *http.Request) {
	index, err1 := strconv.Atoi(r.PathValue("slice"))
	read, err2 := strconv.Atoi(r.PathValue("read"))
	if err1 != nil || err2 != nil || index < 0 || index >= len(s.Feeds) {
		http.Error(w, "there is no such slice", http.StatusBadRequest)
		return
	}
	_ = json.NewEncoder(w).Encode(s.backUp(index, read)) // the caller will ask again
}

// backUp starts a slice if the machine should, and returns nil unless it runs that one.
func (s *share) backUp(index, read int) *backupNews {
	b := &s.backup
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.slice == nil && s.watching.Err() == nil && outruns(s.slice.readShare(), read) {
		s.log.Info("running another machine's slice", "slice", index)
		if limit := debug.SetMemoryLimit(-1); limit < math.MaxInt64-bridge.HeapLimit {
			debug.SetMemoryLimit(limit + bridge.HeapLimit)
		}
		f := newPublisher(s.run)
		l := newSlice(s, f, index)
		f.addr, f.checker, f.disk = plan.BackupAddr(f.addr), plan.BackupAddr(f.checker), s.BackupFolder
		if err := f.start(); err != nil {
			s.log.Error("starting a backup", "error", err)
			return nil
		}
		b.slice = l
		b.running.Go(func() {
			select {
			case <-f.ended:
			case <-s.watching.Done():
			}
			l.close()
		})
	}
	if b.slice == nil || b.slice.Index != index {
		return nil
	} else if err := b.slice.publisher.failure(); err != nil {
		s.log.Error("running a backup", "error", err)
		return nil
	}
	return b.slice.news()
}

// wait returns once the backup has ended. The run must have stopped watching, so that none starts.
func (b *backup) wait() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.running.Wait()
}

// awaitSlice returns true once the machine's slice has ended. While that lags it is offered to one machine after another, and its bridge stops when one takes it.
func (s *share) awaitSlice(ctx context.Context, loadBegan time.Time) (ended bool) {
	var (
		own              = s.publisher.ended
		pause            = time.Until(loadBegan.Add(headStart))
		others           = len(s.Feeds) - 1
		passed, failures int
		logged           time.Time
	)
	for ; ; pause = backupEvery {
		select {
		case <-own:
			return true
		case <-ctx.Done():
			return false
		case <-time.After(pause):
		}
		read := s.slice.readShare()
		if own != nil && time.Since(logged) >= logEvery {
			status := s.publisher.bridge.Status()
			s.log.Info("slice", "read", read, "stored", s.slice.progress(), "receipts", status.Receipts, "knows", status.Peers, "state", status.State, "advice", status.Advice)
			logged = time.Now()
		}
		if others == 0 || !outruns(1000, read) && own != nil {
			continue
		} else if own == nil { // its backup's failure must not leave it with none
			read = 0
		}
		machine := (s.Machine + 1 + passed%others) % len(s.Feeds)
		news, err := s.askBackup(ctx, machine, read)
		if failures++; news != nil {
			if failures = 0; own != nil {
				s.log.Info("another machine runs the slice", "machine", machine)
				own = nil
				s.slice.close()
			}
			if s.slice.take(news); news.Ended {
				return true
			}
		} else if err == nil || failures == backupTries {
			if own == nil && s.slice.wasPlaced() { // to offer it all again would hide losses
				return true
			}
			passed, failures = passed+1, 0
		}
	}
}

func (s *share) askBackup(ctx context.Context, machine, read int) (news *backupNews, err error) {
	ctx, cancel := context.WithTimeout(ctx, backupTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, fmt.Sprintf("http://%v%s%d/%d", s.Feeds[machine], backupPath, s.Machine, read), nil)
	if err != nil {
		return nil, err
	}
	request.Close = true
	response, err := new(http.Transport).RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if err := json.NewDecoder(response.Body).Decode(&news); err != nil {
		return nil, err
	}
	return news, nil
}

// news returns how far a backup has come.
func (l *slice) news() *backupNews {
	l.mu.Lock()
	defer l.mu.Unlock()
	news := &backupNews{Stored: l.stored, Ended: l.closed && l.isPlaced()}
	if l.isPlaced() {
		news.Entries = l.kept
	}
	return news
}

// take enters a backup's news in the slice that it runs.
func (l *slice) take(news *backupNews) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.stored = max(l.stored, news.Stored); len(news.Entries) > 0 && !l.isPlaced() {
		l.placed.Add(blockset.Through(1, l.plan.Blocks))
		for _, e := range news.Entries {
			l.history.Add(e)
		}
	}
}

func (l *slice) wasPlaced() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.isPlaced()
}
