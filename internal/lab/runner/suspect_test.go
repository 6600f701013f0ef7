package runner

import (
	"bytes"
	"context"
	"net/netip"
	"slices"
	"testing"

	"github.com/larchain/tracewell/internal/lab/fleet"
	"github.com/larchain/tracewell/internal/lab/plan"
	"github.com/larchain/tracewell/internal/lab/record"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/lab/world"
	"github.com/larchain/tracewell/internal/larchain/chainindex"
	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/index"
	"github.com/larchain/tracewell/internal/proof/item"
)

var (
	liar     = transport.Contact{Addr: netip.MustParseAddrPort("10.1.0.1:1")}
	someHint = chainindex.HintQuestion(index.Columns([]index.Table{{}}, 0)[0])
)

// recordOf returns what a machine records of one request's events.
func recordOf(t *testing.T, events func(context.Context, fetch.Observer)) (entries []record.Entry) {
	t.Helper()
	var file bytes.Buffer
	r := &run{history: record.NewWriter(&file, record.Run{}), world: &world.Sim{}}
	p := plan.Make(&workload.Workload{Scenario: workload.Scenario{Peers: 1, PeersPerHost: 1, CapacityMB: []float64{1, 1}}})
	p.Cast[0].Addr, p.Cast[0].Behaviour = liar.Addr, workload.Junk
	r.fleet = fleet.New(p, nil, r.history)
	events(context.WithValue(t.Context(), attemptKey{}, &attempt{}), &client{run: r, dropped: map[netip.AddrPort]bool{}, disputed: map[netip.AddrPort]bool{}})
	if err := r.history.Flush(); err != nil {
		t.Fatal(err)
	}
	for e, err := range record.Read(&file) {
		if err != nil {
			t.Fatal(err)
		}
		entries = append(entries, e)
	}
	return entries
}

func suspectsOf(t *testing.T, events func(context.Context, fetch.Observer)) (suspects []record.Suspect) {
	t.Helper()
	for _, e := range recordOf(t, events) {
		if e.Suspect != nil {
			suspects = append(suspects, *e.Suspect)
		}
	}
	return suspects
}

func TestEveryReplyOfALiarButAHintIsSuspect(t *testing.T) {
	page, question := someHint.Key(), someHint.Append(nil)
	for name, c := range map[string]struct {
		got  fetch.Consumption
		want int
	}{
		"a hint":              {fetch.Consumption{Key: page, Question: question}, 0},
		"a broken hint":       {fetch.Consumption{Key: page, Question: question, Broken: true}, 1},
		"a hint with a proof": {fetch.Consumption{Key: page, Question: question, Proof: []byte{1}}, 1},
		"rows":                {fetch.Consumption{Key: page, Question: chainindex.RowsQuestion(someHint).Append(nil)}, 1},
		"a bundle":            {fetch.Consumption{Key: item.BundleKey(0)}, 1},
	} {
		c.got.From, c.got.Part = liar, item.Part{Data: []byte{0}}
		got := suspectsOf(t, func(ctx context.Context, o fetch.Observer) {
			o.Consumed(ctx, c.got)
			o.Fetched(ctx, c.got.Key, fetch.Timing{}, nil)
			o.Banned(ctx, liar, item.ErrInvalid) // too late to count
		})
		if len(got) != c.want || c.want > 0 && got[0].Detected {
			t.Errorf("%s gave %+v, want %d undetected", name, got, c.want)
		}
	}
}

func TestAPartIsJudgedAtTheEndOfItsOwnFetch(t *testing.T) {
	locator := item.LocatorKey([32]byte{1})
	got := suspectsOf(t, func(ctx context.Context, o fetch.Observer) {
		o.Consumed(ctx, fetch.Consumption{From: liar, Key: locator, Broken: true})
		o.Fetched(ctx, someHint.Key(), fetch.Timing{}, fetch.ErrNotFound)
		o.Banned(ctx, liar, item.ErrInvalid)
		o.Fetched(ctx, locator, fetch.Timing{}, nil)
	})
	if len(got) != 1 || !got[0].Detected {
		t.Errorf("recorded %+v, want one that is detected", got)
	}
}

func TestAnyCallButTheForkCheckCountsAsOneAfterABan(t *testing.T) {
	disputed := func(ctx context.Context, o fetch.Observer) { o.Disputed(ctx, liar) }
	asked := func(ctx context.Context, o fetch.Observer) { o.Asked(ctx, liar) }
	banned := func(ctx context.Context, o fetch.Observer) { o.Banned(ctx, liar, item.ErrInvalid) }
	for name, c := range map[string]struct {
		first, then func(context.Context, fetch.Observer)
		want        bool
	}{
		"a hearing":             {asked, disputed, false},
		"a call in a hearing":   {disputed, asked, true},
		"a hearing after a ban": {banned, disputed, true},
	} {
		entries := recordOf(t, func(ctx context.Context, o fetch.Observer) {
			c.first(ctx, o)
			c.then(ctx, o)
		})
		if got := slices.ContainsFunc(entries, func(e record.Entry) bool { return e.Reasked != nil }); got != c.want {
			t.Errorf("%s counts: %v", name, got)
		}
	}
}
