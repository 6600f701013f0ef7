package sim

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// A plant is a fault that is compiled into a copy of the planner. Its new text
// replaces the old in a file, with PLANTED true while the plant is on.
type plant struct {
	name, file, old, new string
	// test must then fail, with these words.
	test, caught string
}

var plants = []plant{
	{"a failed proof passes", "proof.go", "s.candidate(q); v.Outcome == Done ||", "s.candidate(q); PLANTED || v.Outcome == Done ||",
		"NothingIsHandedToTurncoats", "without a proof"},
	{"too few holders are asked", "../custody/release.go", "case len(hosts) == item.Copies && !unshownCore:", "case len(hosts) == item.Copies && !unshownCore, PLANTED && len(hosts) > 0:",
		"NothingIsHandedToTurncoats", "other copies"},
	{"a Sybil cluster has places", "neighbourhood.go", "n.sybilClusters = append(n.sybilClusters[:0], placement.FindSybilClusters(sample, shell))",
		"if n.sybilClusters = append(n.sybilClusters[:0], placement.FindSybilClusters(sample, shell)); PLANTED {\nn.sybilClusters[0] = placement.FindSybilClusters(placement.Sample{}, shell)\n}",
		"ASybilClusterNeverCounts/20_packed", "other copies"},
	{"a full peer has a place", "walk.go", "known && !t.owns() && !s.fits(t),", "!PLANTED && known && !t.owns() && !s.fits(t),",
		"FullPeers", "copies, want 5"},
	{"a peer that does nothing keeps its place", "walk.go", "w.stragglers/item.Copies); p.before(until) {", "w.stragglers/item.Copies); PLANTED || p.before(until) {",
		"OneBundleOfHundreds", "copies, want 5"},
	{"failed audits are forgiven", "audit.go", "case q.liveness != live, outcome == Paused:", "case PLANTED, q.liveness != live, outcome == Paused:",
		"FillingRecruits", "copies, want 5"},
	{"a slow sync keeps its slot", "sync.go", "case !j.salvage && !p.before(j.deadline()):", "case !PLANTED && !j.salvage && !p.before(j.deadline()):",
		"Tricklers", "copies, want 5"},
}

// TestPlantedFaultsAreCaught shows that the checks can fail.
func TestPlantedFaultsAreCaught(t *testing.T) {
	t.Parallel()
	binary := buildPlanted(t)
	for _, p := range plants {
		t.Run(p.name, func(t *testing.T) {
			t.Parallel()
			cmd := exec.CommandContext(t.Context(), binary, "-test.failfast", "-test.run", p.test)
			cmd.Env = append(os.Environ(), "PLANT="+p.name)
			if output, err := cmd.CombinedOutput(); err == nil || !strings.Contains(string(output), p.caught) {
				t.Errorf("%s did not fail with %q:\n%s", p.test, p.caught, output)
			}
		})
	}
}

// buildPlanted builds these tests with every plant in, and off unless $PLANT names it.
func buildPlanted(t *testing.T) string {
	t.Helper()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	dir := t.TempDir()
	planner, err := filepath.Abs("../planner")
	must(err)
	texts := map[string]string{}
	for _, pkg := range []string{"planner", "custody"} {
		texts["../"+pkg+"/plant.go"] = "package " + pkg + "\nimport \"os\"\nvar plant = os.Getenv(\"PLANT\")\n"
	}
	for _, p := range plants {
		if texts[p.file] == "" {
			text, err := os.ReadFile(filepath.Join(planner, p.file))
			must(err)
			texts[p.file] = string(text)
		}
		if strings.Count(texts[p.file], p.old) != 1 {
			t.Fatalf("%s no longer has one %q", p.file, p.old)
		}
		texts[p.file] = strings.Replace(texts[p.file], p.old, strings.ReplaceAll(p.new, "PLANTED", fmt.Sprintf("(plant == %q)", p.name)), 1)
	}
	replace := map[string]string{}
	for file, text := range texts {
		planted := filepath.Join(dir, fmt.Sprint(len(replace), ".go"))
		replace[filepath.Join(planner, file)] = planted
		must(os.WriteFile(planted, []byte(text), 0o644))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replace})
	must(err)
	must(os.WriteFile(filepath.Join(dir, "overlay.json"), overlay, 0o644))
	binary := filepath.Join(dir, "planted.test")
	if output, err := exec.CommandContext(t.Context(), "go", "test", "-c", "-vet=off", "-overlay", filepath.Join(dir, "overlay.json"), "-o", binary).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	return binary
}
