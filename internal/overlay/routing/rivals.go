package routing

import (
	"context"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
)

const (
	// A survey waits for its pings, so it has many open at once. A peer waits for none.
	surveyPings, backgroundPings = 1024, 32
	// silentPause is how long a peer leaves names alone once some were silent. A lost ping and an invented name look the same.
	silentPause = 30 * time.Second
)

// VetRivals pings the names that contend for the bound of a host, until the lowest that answer have it.
// It is for after a survey, and so also removes the names that it has given up, which the next survey can bring back.
func (t *Table) VetRivals(ctx context.Context, c Caller) {
	for g := range t.vet(ctx, c, surveyPings) {
		if ctx.Err() == nil {
			t.update(g.slice, nil, func(o transport.Contact) bool { return t.groupOf(o) == g && !t.answered[o] })
		}
	}
}

// KeepVetted pings as [Table.VetRivals] does whenever there is need, until ctx ends. It removes nobody.
func (t *Table) KeepVetted(ctx context.Context, c Caller) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-t.challenged:
		}
		for len(t.vet(ctx, c, backgroundPings)) > 0 {
			if beat.Sleep(ctx, silentPause) != nil {
				return
			}
		}
	}
}

// A nameGroup is the names of one host in one slice of a survey.
type nameGroup struct {
	host  netip.Prefix
	slice wire.Slice
}

func (t *Table) groupOf(c transport.Contact) nameGroup {
	return nameGroup{t.Host(c), wire.SliceOf(uint64(c.ID), SurveyBits)}
}

// vet returns the groups that were silent. It tries one name of a group at a time, and gives the group up if that is silent. The same
// sources gave the others, and could as well have left them out. So a host costs at most 16 silent pings, however many names are invented.
func (t *Table) vet(ctx context.Context, c Caller, parallel int) map[nameGroup]bool {
	silent := map[nameGroup]bool{}
	for ctx.Err() == nil {
		due := t.dueForPing(silent)
		if len(due) == 0 {
			break
		}
		var pings errgroup.Group
		pings.SetLimit(parallel)
		live := make([]bool, len(due))
		for i, p := range due {
			pings.Go(func() error {
				live[i] = Ping(ctx, c, p) == nil
				return nil
			})
		}
		_ = pings.Wait()
		for i, p := range due {
			if live[i] {
				t.noteAnswer(p)
			} else {
				silent[t.groupOf(p)] = true
			}
		}
	}
	return silent
}

// dueForPing returns the first challenger of each group that is not silent, and of a host no more than its bound.
func (t *Table) dueForPing(silent map[nameGroup]bool) (due []transport.Contact) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	for _, challengers := range t.tally().challengers {
		var groups []nameGroup
		for _, c := range challengers {
			if g := t.groupOf(c); len(groups) < t.hosts.PeersPerHost() && !silent[g] && !slices.Contains(groups, g) {
				groups, due = append(groups, g), append(due, c)
			}
		}
	}
	return due
}
