package generate

import (
	"reflect"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/lab/workload"
)

func variant(t *testing.T, v Variant) *workload.Workload {
	t.Helper()
	s := workload.DefaultScenario()
	s.Seed, s.Blocks, s.Peers, s.Dishonest = 5, 1000, 50, EvenShares(0.2)
	w, err := Workload(s, Traffic{Variant: v, Clients: 100, Rate: 200, Duration: time.Minute, AuditorRate: 10})
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func share(w *workload.Workload, is func(workload.Request) bool) float64 {
	var n float64
	for _, r := range w.Requests {
		if is(r) {
			n++
		}
	}
	return n / float64(len(w.Requests))
}

func TestEveryVariantFollowsFromItsSeedAndLoads(t *testing.T) {
	for _, v := range []Variant{Reference, MassDeath, Hot, Auditor} {
		dir := t.TempDir()
		if err := variant(t, v).Save(dir); err != nil {
			t.Fatal(err)
		}
		if loaded, err := workload.Load(dir); err != nil || !reflect.DeepEqual(loaded, variant(t, v)) {
			t.Errorf("%s differs when made again, or does not load: %v", v, err)
		}
	}
}

func TestReferenceLeansTowardNewBlocks(t *testing.T) {
	w := variant(t, Reference)
	if n := len(w.Requests); n < 11_500 || n > 12_500 {
		t.Errorf("%d requests in a minute at 200 a second", n)
	}
	if newest := share(w, func(r workload.Request) bool { return r.Block > 900 }); newest < 0.3 || newest > 0.7 {
		t.Errorf("the newest tenth of the blocks draws %.2f of the requests", newest)
	}
}

func TestHotTransactionDrawsHalf(t *testing.T) {
	w := variant(t, Hot)
	if hot := share(w, func(r workload.Request) bool { return r.Tx != nil && *r.Tx == 0.5 }); hot < 0.48 || hot > 0.52 {
		t.Errorf("the hot transaction draws %.2f of the requests", hot)
	}
}
