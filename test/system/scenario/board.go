package scenario

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/larchain/tracewell/test/system/drive"
	"github.com/larchain/tracewell/test/system/plan"
)

// A notice is what the source tells the other hosts. Its times are zero until they are set.
type notice struct {
	Root     []byte
	Final    uint64
	Stored   []uint64 // every block that the bridge has ever counted
	Liars    []contact
	Start    time.Time
	Blackout time.Time
	Back     bool // every survivor serves again
	Repaired bool // or out of time
	Over     bool
}

// A contact is a peer as devnet.json lists it.
type contact struct {
	ID        string         `json:"id"`
	Addr      string         `json:"addr"`
	Behaviour plan.Behaviour `json:"behaviour"`
}

// A stage is how far a peer's host has come.
type stage int

const (
	joined stage = iota + 1
	calm
	back
	finished
)

// A report is what a peer's host tells the source.
type report struct {
	Host  int
	ID    string
	Stage stage
	Held  []uint64
}

// A board is where the source and the other hosts exchange a notice for a report.
type board struct {
	mu      sync.Mutex
	notice  notice
	reports map[int]report
}

func (b *board) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var got report
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, 1<<20)).Decode(&got); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	var text []byte
	b.update(func(n *notice) {
		b.reports[got.Host] = got
		text, _ = json.Marshal(n)
	})
	_, _ = w.Write(text)
}

func (b *board) update(change func(*notice)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	change(&b.notice)
}

func (b *board) read() (n notice) {
	b.update(func(current *notice) { n = *current })
	return n
}

// await waits until every peer's host has reached a stage.
func (b *board) await(ctx context.Context, peers map[int]plan.Peer, want stage) error {
	return drive.Await(ctx, timeout, func() error {
		b.mu.Lock()
		defer b.mu.Unlock()
		for i := range peers {
			if b.reports[i].Stage < want {
				return fmt.Errorf("host %d has not reached stage %d", i, want)
			}
		}
		return nil
	})
}

// A follower keeps a peer's host in touch with the board.
type follower struct {
	mu     sync.Mutex
	notice notice
	report report
}

func (f *follower) follow(ctx context.Context, url string) {
	for drive.Sleep(ctx, 250*time.Millisecond) {
		var text []byte
		f.tell(func(r *report) { text, _ = json.Marshal(r) })
		var n notice
		if _, body, err := drive.HTTP(ctx, http.MethodPost, url, string(text)); err == nil && json.Unmarshal(body, &n) == nil {
			f.mu.Lock()
			f.notice = n
			f.mu.Unlock()
		}
	}
}

func (f *follower) tell(change func(*report)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	change(&f.report)
}

func (f *follower) read() notice {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.notice
}

// reach reports a stage, and waits for the notice that lets the host go on.
func (f *follower) reach(ctx context.Context, s stage, next func(notice) bool) (n notice, err error) {
	f.tell(func(r *report) { r.Stage = s })
	err = drive.Await(ctx, 2*timeout, func() error {
		if n = f.read(); !next(n) {
			return errors.New("no word from the source")
		}
		return nil
	})
	return n, err
}
