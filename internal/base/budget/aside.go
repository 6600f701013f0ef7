package budget

// maxAside bounds the tasks that have stepped aside. Each lets another begin, whose goroutines nobody has paid for: 32 MB in all.
const maxAside = 1024

// OnAside says what [Task.StepAside] does.
func (t *Task) OnAside(aside func() (back func())) {
	if t != nil {
		defer t.lock()()
		t.aside = aside
	}
}

// StepAside lets another part of the request have the task's place until back is called, which may wait for a place.
// A task keeps its place if too many have left theirs, or if it has spread, since its other forks go on.
func (t *Task) StepAside() (back func()) {
	if t == nil || !t.noteAside() {
		return func() {}
	}
	return t.aside()
}

func (t *Task) noteAside() bool {
	defer t.lock()()
	if t.err != nil || t.aside == nil || t.forks > 0 || len(t.budget.steppedAside) >= maxAside {
		return false
	}
	t.budget.steppedAside[t] = true
	return true
}
