package store

import (
	"errors"
	"testing"

	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk"
)

// The two files begin and end alike. In the middle, one item is longer and another is new, so no wrong entry meets another's head.
func TestNothingGoesThatAWrongIndexHides(t *testing.T) {
	locator := func(n byte, size int) item.Verified {
		return verified(item.LocatorKey([32]byte{31: n}), 1, item.Part{Data: make([]byte, size)})
	}
	id, hidden := tableOf(item.Locator, 0), locator(5, 200)
	indexed := filled(t, []item.Verified{locator(1, 200)}, true)
	other := indexed.Clone()
	s, s2 := open(t, indexed, roomy), open(t, other, roomy)
	must(t, errors.Join(s.Put([]item.Verified{locator(2, 200), locator(3, 400), locator(4, 200)}), indexAll(s), s.Close()))
	must(t, errors.Join(s2.Put([]item.Verified{locator(2, 400), hidden, locator(4, 200)}), s2.Close()))
	data, err := disk.ReadFile(other, s.table(id).dataFile)
	must(t, errors.Join(err, disk.Replace(indexed, s.table(id).dataFile, data)))

	proved := func() *Store {
		s := open(t, indexed.Clone(), roomy)
		entries, err := s.List(0, item.Locator, All, 10)
		for _, e := range entries {
			_, _ = s.Get(e.Key) // as a proof does
		}
		if err != nil || s.Has(hidden.Item().Key) {
			t.Fatalf("the index hides nothing: %v", err)
		}
		return s
	}
	if s := proved(); !errors.Is(s.DropProved(listed(t, s, 0)), ErrChanged) {
		t.Error("a drop has gone by the index")
	}
	if s := proved(); s.Recount() != nil || !s.Has(hidden.Item().Key) {
		t.Error("a retirement has gone by the index")
	}
}
