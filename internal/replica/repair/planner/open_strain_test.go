//go:build open

package planner

import "testing"

// See journal/bugs/own-congestion-strikes-a-holder.md.
func TestAuditsThatAreLateOnAStrainedLineNeverFailAHolder(t *testing.T) {
	c := newScene()
	c.local.Strained = true
	for range 2 * excusesToFail {
		c.judge(c.t.partner, Late)
	}
	if c.t.record.Failing() {
		t.Error("the holder is failing")
	}
}
