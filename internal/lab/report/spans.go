package report

import (
	"math"
	"slices"

	"github.com/larchain/tracewell/internal/lab/record"
)

type span struct{ from, to record.MS }

// spans is the time during which at least one of some faults was on. They are
// opened in order of time.
type spans struct {
	list []span // disjoint, in order
	on   int
}

func (s *spans) open(at record.MS) {
	if s.on++; len(s.list) == 0 || s.list[len(s.list)-1].to < at {
		s.list = append(s.list, span{from: at})
	}
	s.list[len(s.list)-1].to = record.MS(math.Inf(1))
}

func (s *spans) close(at record.MS) {
	if s.on == 1 {
		s.list[len(s.list)-1].to = at
	}
	s.on = max(0, s.on-1)
}

// meet reports whether a fault was on at any moment from one time to another.
func (s *spans) meet(from, to record.MS) bool {
	return slices.ContainsFunc(s.list, func(f span) bool { return f.from <= to && from <= f.to })
}

// within returns for how long a fault was on from one time to another.
func (s *spans) within(from, to record.MS) (total record.MS) {
	for _, f := range s.list {
		total += max(0, min(to, f.to)-max(from, f.from))
	}
	return total
}
