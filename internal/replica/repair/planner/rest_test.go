package planner

import "testing"

func TestWhichChangeOfAPartnerEndsARest(t *testing.T) {
	var changed *partner
	table[bool]{
		"it falls silent":          {func(c scene) { c.t.liveness = silent }, true},
		"not one that has not met": {func(scene) { changed = &partner{liveness: silent} }, false},
		"not less room":            {func(c scene) { c.t.summary.Spare /= 2 }, false},
		"unless it is too little":  {func(c scene) { c.t.summary.Spare = 1 }, true},
		"not an alarm":             {func(c scene) { c.t.polledStatus += 1 << alarmBit }, false},
		"unless it had declined":   {func(c scene) { c.t.polledStatus += 1 << alarmBit; c.t.declined = &refusal{} }, true},
	}.from(func(c scene) { changed, c.t.partnerInput = c.t.partner, c.partnerInputOf(c.t.partner) }).check(t, func(c scene) bool {
		c.s.validUntil = c.now.Add(usualTimeout)
		c.disturbFor(changed, changed.partnerInput, c.partnerInputOf(changed))
		return !c.before(c.s.validUntil)
	})
}
