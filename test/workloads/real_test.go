package workloads

import (
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/larchain/tracewell/internal/lab/workload"
)

// TestRealProcesses runs the command as a user does. The workload's clock is
// the real one, so it keeps to faults that a slow machine cannot make fatal.
func TestRealProcesses(t *testing.T) {
	t.Parallel()
	binary, results := filepath.Join(t.TempDir(), "tracewell"), t.TempDir()
	goTool(t, "build", "-o", binary, "../../cmd/tracewell")
	output, err := exec.CommandContext(t.Context(), binary, "lab", "run", "small/processes", "--out", results).CombinedOutput()
	if t.Logf("\n%s", output); err != nil {
		t.Fatal(err)
	}
	if v := readVerdict(t, results); len(v.Broken)+len(v.Missed) > 0 || v.Checked == 0 || v.InvalidDetected == 0 {
		t.Errorf("the report has %+v", v)
	}
}

func TestWorkloadsUseEveryBehaviourAndEvent(t *testing.T) {
	behaviours, actions := workload.Dishonest(), workload.Actions()
	for _, dir := range folders(t, "small/*") {
		w := load(t, dir)
		behaviours = slices.DeleteFunc(behaviours, func(b workload.Behaviour) bool { return w.Dishonest[b] > 0 })
		for _, e := range w.Events {
			actions = slices.DeleteFunc(actions, func(a workload.Action) bool { return a == e.Do })
		}
	}
	if len(behaviours)+len(actions) > 0 {
		t.Errorf("no small workload has %v or %v", behaviours, actions)
	}
	for _, dir := range folders(t, "long/*,aimed/*,crowd/*") {
		load(t, dir)
	}
}
