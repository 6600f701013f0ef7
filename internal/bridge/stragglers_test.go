package bridge

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/proof/item"
)

// Of 32 parcels, the first two have only bundles, and so no early receipts.
func TestOnlyTheLastFewParcelsOfAWaveStraggle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		parcels := make([]*parcel, 32)
		for i := range parcels {
			key := item.LocatorKey([32]byte{})
			if parcels[i] = new(parcel); i < 2 {
				key = item.BundleKey(1)
			}
			parcels[i].add(&lot{records: []*item.Record{{Key: key}}, size: 1000})
		}
		watchStragglers(parcels)
		want := func(after time.Duration, stragglers int, when string) {
			t.Helper()
			time.Sleep(after)
			found := 0
			for _, p := range parcels {
				if closed(p.deadline()) {
					found++
				}
			}
			if found != stragglers {
				t.Errorf("%d straggle when %s", found, when)
			}
		}
		want(time.Hour, 0, "all are late")
		for _, p := range parcels[3:] {
			p.noteBegun()
		}
		want(9*time.Minute, 0, "one has time left to begin")
		want(2*time.Minute, 1, "that is up")
		for _, p := range parcels[5:] {
			p.claims[0].countStored()
		}
		want(time.Hour, 1, "over an eighth are unstored")
		parcels[4].claims[0].countStored()
		want(time.Hour, 4, "an eighth are")
	})
}
