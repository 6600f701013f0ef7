package blockset

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"
)

// A model is a set of the numbers under 64, with a bit for each.
type model uint64

func modelOf(r Range) model { return model(1<<r.To-1) &^ model(1<<r.From-1) }

func (m model) set() (s Set) {
	for n := range uint64(64) {
		if m>>n&1 == 0 {
			continue
		}
		if n > 0 && m>>(n-1)&1 == 1 {
			s[len(s)-1].To++
		} else {
			s = append(s, One(n))
		}
	}
	return s
}

func TestSetsAgreeWithBitmaps(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	draw := func() model {
		return model(random.Uint64() & (random.Uint64() | -random.Uint64N(2)) >> random.IntN(64))
	}
	for range 20_000 {
		a, b, r := draw(), draw(), Range{random.Uint64N(65), random.Uint64N(65)}
		s, o := a.set(), b.set()
		added := slices.Clone(s)
		added.Add(r)
		for name, c := range map[string]struct {
			got  Set
			want model
		}{
			"Union": {s.Union(o), a | b}, "Of": {Of(slices.Concat(o, s, Set{r})...), a | b | modelOf(r)}, "Add": {added, a | modelOf(r)},
			"Minus": {s.Minus(o), a &^ b}, "Within": {s.Within(r), a & modelOf(r)}, "the operand": {s, a},
		} {
			if !slices.Equal(c.got, c.want.set()) || !c.got.Valid() {
				t.Fatalf("%s of %v; %v; %v = %v", name, s, o, r, c.got)
			}
		}
		count := bits.OnesCount64(uint64(a))
		if s.Covers(o) != (b&^a == 0) || s.Overlaps(o) != (a&b != 0) || s.Has(r.From) != (a>>r.From&1 == 1) || s.Len() != uint64(count) ||
			len(slices.Collect(s.Values())) != count {
			t.Fatalf("a question about %v; %v; %v has a wrong answer", s, o, r)
		}
	}
}

func TestRangesOutOfFormAreNotValid(t *testing.T) {
	for _, s := range []Set{{{1, 1}}, {{2, 1}}, {{1, 3}, {3, 4}}, {{5, 6}, {1, 2}}, {{1, 5}, {2, 3}}} {
		if s.Valid() {
			t.Errorf("%v is valid", []Range(s))
		}
	}
}
