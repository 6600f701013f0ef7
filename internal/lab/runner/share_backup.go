package runner

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"runtime/debug"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/lab/plan"
	"github.com/larchain/tracewell/internal/lab/record"
)

// No bridge waits for another, but a load ends with its slowest slice. An operator who saw one lag would run it again
// elsewhere, in several ranges of blocks. The machines do that for themselves, since nobody can watch a thousand.

const standingPath = "/lab/standing"

// watchSlices is how often a machine looks at the slices that it backs up.
const watchSlices = 10 * time.Second

// A standing is what a machine tells others of its load.
type standing struct {
	// Bundles is as in a [record.Pulse].
	Bundles int `json:"bundles"`
	// BackedUp has the slices whose backups it has ended.
	BackedUp []int `json:"backed_up"`
}

func (s *share) serveStanding(w http.ResponseWriter, _ *http.Request) {
	_ = json.NewEncoder(w).Encode(standing{s.slice.progress(), *cmp.Or(s.backedUp.Load(), new([]int))})
}

// lags reports whether a slice is far enough behind one's own to be run again, given their thousandths. A backup takes a quarter
// of a load's time or more, so early on only a slice that has hardly begun is worth it, and at the end one with a third left.
func lags(theirs, own int) bool { return own >= 250 && 1000*1000*theirs < 700*own*own }

// load returns once the machine's bridges have ended, or ctx has.
func (s *share) load(ctx context.Context) error {
	own := s.publisher
	if own.bridge == nil {
		return nil
	}
	defer debug.FreeOSMemory()
	defer s.slice.close()
	var duties []plan.Backup
	for slice := range s.Feeds {
		duties = append(duties, slices.DeleteFunc(s.Spread.Backups(slice), func(b plan.Backup) bool { return b.Machine != s.Machine })...)
	}
	// A machine that does not answer stands where it last did, so a dead one comes to lag.
	heard, began := map[int]standing{}, time.Now()
	ask := func(machine int) standing {
		if now, err := s.askStanding(ctx, machine); err == nil {
			heard[machine] = now
		}
		return heard[machine]
	}
	for ended := false; !ended; {
		select {
		case <-own.ended:
			if err := own.failure(); err != nil {
				return err
			}
			ended = true
		case <-time.After(watchSlices):
			backups := s.Spread.Backups(s.Machine)
			ended = len(backups) > 0 && !slices.ContainsFunc(backups, func(b plan.Backup) bool { return !slices.Contains(ask(b.Machine).BackedUp, s.Machine) })
		case <-ctx.Done():
			return nil
		}
		for i := 0; i < len(duties); i++ {
			duty := duties[i]
			lagging := func() bool { return lags(ask(duty.Slice).Bundles, s.slice.progress()) }
			// However short the load, no machine has begun at quite the same time.
			if lagging() && beat.Sleep(ctx, time.Until(began.Add(watchSlices))) == nil && lagging() {
				if err := s.backUp(ctx, duty); err != nil || ctx.Err() != nil {
					return err
				}
				duties, i = slices.Delete(duties, i, i+1), i-1
			}
		}
	}
	s.reach(record.Published)
	return nil
}

func (s *share) askStanding(ctx context.Context, machine int) (answer standing, err error) {
	ctx, cancel := context.WithTimeout(ctx, watchSlices)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprint("http://", s.Feeds[machine], standingPath), nil)
	if err != nil {
		return answer, err
	}
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return answer, err
	}
	defer response.Body.Close()
	err = json.NewDecoder(response.Body).Decode(&answer)
	return answer, err
}

// backUp runs a second bridge until it ends, or ctx does.
func (s *share) backUp(ctx context.Context, duty plan.Backup) (err error) {
	s.log.Info("backing up a slice that lags", "slice", duty.Slice, "blocks", duty.Blocks)
	folder, err := s.NewFolder()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, folder.Close()) }()
	f := newPublisher(s.run)
	defer newSlice(s, f, duty.Slice, duty.Blocks).close()
	f.addr, f.checker, f.disk = plan.BackupAddr(f.addr), plan.BackupAddr(f.checker), folder
	if err := f.start(); err != nil {
		return err
	}
	select {
	case <-f.ended:
		s.backedUp.Store(new(append(slices.Clone(*cmp.Or(s.backedUp.Load(), new([]int))), duty.Slice)))
		return f.failure()
	case <-ctx.Done():
		return nil
	}
}
