// Package clients_test runs the commands of some pages in docs/, as their reader would.
package clients_test

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
)

var walkthroughs = flag.Bool("walkthroughs", false, "run docs/walkthroughs too, which need Node.js and jq")

func TestTheOperatorsPage(t *testing.T) {
	// Other loopback addresses keep the page's ports clear of whatever else runs here.
	subnet := fmt.Sprintf("127.79.%d.", rand.N(256))
	text := strings.ReplaceAll(read("../../docs/operating.md"), "127.0.0.", subnet)
	steps := stepsOf(t, text)
	// Every metric that the page names must be served.
	scrape := step{commands: fmt.Sprintf("curl -fsS %s{1:7851,1:7849,11:7848}/metrics >metrics.out\n", subnet)}
	dir := t.TempDir()
	follow(t, dir, slices.Insert(steps, len(steps)-1, scrape), "bridge.log", []string{"HOME=" + dir})
	for _, name := range regexp.MustCompile(`tracewell_\w+`).FindAllString(text, -1) {
		if !strings.Contains(read(dir, "metrics.out"), "# TYPE "+name+" ") {
			t.Errorf("no program serves the metric %s", name)
		}
	}
}

func TestWalkthroughs(t *testing.T) {
	if !*walkthroughs {
		t.Skip("test/clients/run runs these")
	}
	// One page packs the JavaScript package, so Go and npm keep their settings and caches.
	env := slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, "TRACEWELL") })
	env = append(env, "GOCACHE="+goTool(t, "env", "GOCACHE"), "clone="+filepath.Dir(goTool(t, "env", "GOMOD")))
	for _, name := range []string{"auditor", "wallet", "dispute"} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			follow(t, dir, stepsOf(t, read("../../docs/walkthroughs", name+".md")), "devnet.log", append(env, "XDG_CACHE_HOME="+filepath.Join(dir, "cache")))
		})
	}
}

// A step is a block of commands, and the block of output after it if there is one. There, "…" stands for any text.
type step struct{ commands, output string }

func stepsOf(t *testing.T, page string) (steps []step) {
	for _, blocks := range regexp.MustCompile("(?s)```sh\n(.*?)```\n(?:\n```text\n(.*?)```\n)?").FindAllStringSubmatch(page, -1) {
		steps = append(steps, step{blocks[1], blocks[2]})
	}
	if steps == nil {
		t.Fatal("the page is missing, or has no commands")
	}
	return steps
}

// follow takes the steps in one shell, in dir. If one fails, the log is shown.
func follow(t *testing.T, dir string, steps []step, log string, env []string) {
	goTool(t, "build", "-o", dir, "../../cmd/tracewell")
	script := "set -e\n"
	for i, s := range steps {
		script += fmt.Sprintf("echo step %d at $SECONDS s\n{\n%s} >step%[1]d.out 2>&1\n", i, s.commands)
	}
	shell := exec.CommandContext(t.Context(), "bash", "-c", script)
	env = append(env, "PATH="+dir+":"+os.Getenv("PATH"), "GOMAXPROCS="+cmp.Or(os.Getenv("GOMAXPROCS"), "2"))
	shell.Dir, shell.Env = dir, env
	shell.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	progress, err := shell.Output()
	if shell.Process != nil {
		_ = syscall.Kill(-shell.Process.Pid, syscall.SIGKILL) // what a failed step left running
	}
	t.Logf("%s", progress)
	printed := func(i int) string { return read(dir, fmt.Sprintf("step%d.out", i)) }
	if err != nil {
		failed := strings.Count(string(progress), "\n") - 1
		t.Fatalf("%v in\n%s\nwhich printed\n%s\n%s has\n%s", err, steps[failed].commands, printed(failed), log, read(dir, log))
	}
	for i, s := range steps {
		for line := range strings.Lines(s.output) {
			pattern := strings.NewReplacer(" … ", ".*", "…", ".*").Replace(regexp.QuoteMeta(strings.TrimSuffix(line, "\n")))
			if !regexp.MustCompile("(?m)^" + pattern + "$").MatchString(printed(i)) {
				t.Errorf("%s\nprinted no line like %q, but\n%s", s.commands, line, printed(i))
			}
		}
	}
}

// read returns nothing for a missing file, as a step that did not run has printed.
func read(path ...string) string {
	text, _ := os.ReadFile(filepath.Join(path...))
	return string(text)
}

func goTool(t *testing.T, args ...string) string {
	out, err := exec.Command("go", args...).CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return strings.TrimSpace(string(out))
}
