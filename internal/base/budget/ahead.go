package budget

import "time"

// These are for work within [Task.Run] whose parts must be judged one by one.

// Room returns the most scratch memory that the task could be given. Asking for more fails the task, so
// a part that may be refused by itself stays under it. Without a task there is no limit, and ok is false.
func (t *Task) Room() (bytes int, ok bool) {
	if t == nil {
		return 0, false
	}
	defer t.lock()()
	return t.budget.most() - (t.held - t.scratch), true
}

// Shed gives back all but so much of the task's scratch memory.
func (t *Task) Shed(keep int) {
	if t == nil {
		return
	}
	defer t.lock()()
	if spare := t.scratch - keep; spare > 0 {
		t.budget.give(t, spare)
		t.scratch = keep
		t.budget.settle()
	}
}

// Afford comes before work that has no ticks, and so cannot be paused or ended. It ranks the task as if that were done,
// and waits while lighter ones run. It fails the task if the work would end past its deadline.
func (t *Task) Afford(work int) error {
	if t == nil || work < lightWork {
		return nil
	}
	unlock := t.lock()
	t.expected = max(t.expected, t.worked+work)
	unlock()
	if err := t.Tick(0, 0); err != nil {
		return err
	}
	defer t.lock()()
	usual := time.Duration(work/lightWork) * time.Millisecond
	if t.lateAt(time.Now().Add(max(usual, t.budget.timeFor(work)))) {
		t.fail(ErrSlow)
	}
	return t.err
}
