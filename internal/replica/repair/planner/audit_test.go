package planner

import (
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/replica/audit"
)

func TestAuditsThatAnOverloadMakesVoidAreNotRepeatedAtOnce(t *testing.T) {
	c, audits := newScene(), 0
	c.t.record, c.t.items, c.local.Congested = audit.Record{}, 1, true
	for range 5 * 60 {
		c.now, c.ready.Start = c.now.Add(time.Second), nil
		c.planAudits()
		for _, job := range c.ready.Start {
			audits++
			c.Finish(c.now, job, Result{Outcome: Paused})
		}
	}
	if audits != 15 {
		t.Errorf("%d audits in five minutes", audits)
	}
}
