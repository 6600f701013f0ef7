//go:build open

package planner

import "testing"

// One of an item's five signers has died. See journal/bugs/true-deaths-wait-behind-false-ones.md.
func TestALoneDeathIsUrgentThoughTheShareIsOverdrawn(t *testing.T) {
	c := newScene()
	c.besideABackfill()
	c.t.claims(0, 201)
	c.local.Filling, c.spare.halvings, c.spare.overdrawn = true, mostHalvings, true
	c.lose(1, usualPatience)
	if c.weigh(c.s); !c.isRescue(c.s, c.t) {
		t.Error("the fifth copy waits for spare time")
	}
}
