package workloads

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

var plantWorkload = flag.String("plant-workload", "", "run the planted faults on this workload, in place of their own")

// A plant is a fault that is compiled into a copy of the product.
type plant struct {
	name, workload string
	edits          []edit
	// caught is a part of the broken promise that the report must name.
	caught string
}

// An edit replaces text in a file below internal/. In the new text, PLANTED
// is true when its plant is on.
type edit struct{ file, old, new string }

// unless makes an if statement pass while the plant is on.
func unless(file, condition string) edit {
	return edit{file, "if " + condition + " {", "if !PLANTED && " + condition + " {"}
}

var plants = []plant{
	{"skipped-hash-checks", "small/junk", []edit{
		unless("proof/smt/reader.go", "*tops[i].hash != *e.top"),
		unless("larchain/bundle/replay.go", "tx.Hash() != r.head.txHashes[index]"),
		unless("larchain/bundle/replay.go", "receipt != r.head.receiptHashes[index]"),
	}, "answers differed"},
	{"receipt-before-fsync", "small/blackout", []edit{
		{"storage/store/journal.go", "err = j.fs.Sync(j.journalFile)", "if !PLANTED { err = j.fs.Sync(j.journalFile) }"},
	}, "no sound honest copy"},
	{"repair-off", "small/attrition", []edit{
		{"peer/session.go", "repairer.Run(ctx)", "if !PLANTED { repairer.Run(ctx) }"},
	}, "no sound honest copy"},
	{"no-ban", "small/junk", []edit{
		{"overlay/fetch/bans.go", "f.bans.addKey(liar.ID, ban{keyPrefix(key[:]), scope, o.lies > savedLies, unproved})", "if !PLANTED { f.bans.addKey(liar.ID, ban{keyPrefix(key[:]), scope, o.lies > savedLies, unproved}) }"},
		{"overlay/fetch/bans.go", "f.bans.caught(liar, scope, o.lies)", "if !PLANTED { f.bans.caught(liar, scope, o.lies) }"},
	}, "a peer that the client had dropped"},
}

// TestPlantedFaultsAreCaught shows that the checker can fail. Each workload
// here passes without its plant, in TestSimulate.
func TestPlantedFaultsAreCaught(t *testing.T) {
	t.Parallel()
	binary := buildPlanted(t)
	for _, p := range plants {
		t.Run(p.name, func(t *testing.T) {
			t.Parallel()
			if *plantWorkload != "" {
				p.workload = *plantWorkload
			}
			results := t.TempDir()
			cmd := exec.CommandContext(t.Context(), binary, "-test.run=^TestSimulate$", "-workload", p.workload, "-tick", tick.String(), "-out", results)
			cmd.Env = append(os.Environ(), "PLANT="+p.name)
			output, err := cmd.CombinedOutput()
			t.Cleanup(func() {
				if t.Failed() {
					t.Logf("the planted run said:\n%s", output)
				}
			})
			verdict := readVerdict(t, folders(t, filepath.Join(results, "*"))[0])
			t.Logf("with the fault planted: %s", strings.Join(verdict.Broken, "; "))
			if err == nil || !slices.ContainsFunc(verdict.Broken, func(b string) bool { return strings.Contains(b, p.caught) }) {
				t.Errorf("the report has nothing about %q", p.caught)
			}
		})
	}
}

// buildPlanted builds this package's tests with every plant in place, each
// switched on by the PLANT variable. No file of the product is changed.
func buildPlanted(t *testing.T) string {
	internal, err := filepath.Abs("../../internal")
	if err != nil {
		t.Fatal(err)
	}
	sources := map[string]string{}
	for _, p := range plants {
		for _, e := range p.edits {
			path := filepath.Join(internal, e.file)
			if sources[path] == "" {
				sources[path] = string(readFile(t, path))
			}
			if n := strings.Count(sources[path], e.old); n != 1 {
				t.Fatalf("%s has %q %d times: update the plant %s", e.file, e.old, n, p.name)
			}
			on := fmt.Sprintf("(plant == %q)", p.name)
			sources[path] = strings.Replace(sources[path], e.old, strings.ReplaceAll(e.new, "PLANTED", on), 1)
			sources[filepath.Join(filepath.Dir(path), "plant.go")] =
				fmt.Sprintf("package %s; import \"os\"; var plant = os.Getenv(\"PLANT\")", filepath.Base(filepath.Dir(path)))
		}
	}
	dir, replace := t.TempDir(), map[string]string{}
	for path, source := range sources {
		replace[path] = writeFile(t, filepath.Join(dir, fmt.Sprintf("%d.go", len(replace))), []byte(source))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replace})
	if err != nil {
		t.Fatal(err)
	}
	binary := filepath.Join(dir, "planted")
	goTool(t, "test", "-c", "-vet=off", "-o", binary, "-overlay", writeFile(t, filepath.Join(dir, "overlay.json"), overlay), ".")
	return binary
}
