package chain

// overtimeWork is that of three ticks, the first of which finds the check halted. A usual transaction takes less in all.
const overtimeWork = 3 << 17

// An Overtime lets the check of a part go on briefly once it has been halted. A run has a tick at its
// very end, before its values are proved, so without that a deadline would hide the lie in any part that it fell in.
type Overtime struct {
	late error
	work int // since then
}

// Begin starts a part's check. It fails if the last part's was halted, and that still holds.
func (t *Overtime) Begin(o Options) error {
	if t.late == nil {
		return nil
	}
	*t = Overtime{}
	return o.Halted()
}

// Tick is [Options.Tick], but its error comes only when the overtime is used up.
func (t *Overtime) Tick(o Options, work, bytes int) error {
	if t.late == nil {
		t.late = o.Tick(work, bytes)
	}
	if t.late != nil {
		t.work += work
	}
	return t.Stopped()
}

// Stopped returns the error that Tick has given, if any. If there is none, an error of the run is a verdict on the part.
func (t *Overtime) Stopped() error {
	if t.work < overtimeWork {
		return nil
	}
	return t.late
}
