//go:build open

package planner

import (
	"testing"

	"github.com/larchain/tracewell/internal/replica/repair/custody"
)

// See journal/bugs/a-change-of-grain-makes-every-mirror-fit.md.
func TestAChangeOfGrainBeginsNoMoreMirrorsThanFit(t *testing.T) {
	c := newComeback()
	if c.outgrowGrain(); c.grain != 0 {
		t.Fatalf("the grain is still %d", c.grain)
	}
	mirrors := c.notice.Counts.MirrorsDue
	for _, s := range c.notice.Shards {
		mirrors += int(bit(s.State == custody.Mirror))
	}
	if fit := int(c.local.Capacity / c.local.Held[0].All.Bytes()); mirrors > fit {
		t.Errorf("%d mirrors are begun or due, and the whole disk takes %d", mirrors, fit)
	}
}

// See the same file.
func TestATableThatIsStillFillingMakesFewPartners(t *testing.T) {
	c, settled := newComeback(), newComeback()
	c.outgrowGrain()
	c.plan(10)
	settled.learn(16)
	if settled.plan(30); len(c.ready.Watch) > 2*len(settled.ready.Watch) {
		t.Errorf("%d peers are watched, against %d with the whole table", len(c.ready.Watch), len(settled.ready.Watch))
	}
}
