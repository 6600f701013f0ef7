// Package clients_test runs docs/operating.md, as its reader would.
package clients_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
)

// step matches a block of commands, and the block of output after it if there is one.
var step = regexp.MustCompile("(?s)```sh\n(.*?)```\n(?:\n```text\n(.*?)```\n)?")

func TestTheOperatorsPage(t *testing.T) {
	page, err := os.ReadFile("../../docs/operating.md")
	if err != nil {
		t.Fatal(err)
	}
	dir := t.TempDir()
	if out, err := exec.Command("go", "build", "-o", dir, "../../cmd/tracewell").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	// Other loopback addresses keep the page's ports clear of whatever else runs here.
	text := strings.ReplaceAll(string(page), "127.0.0.", fmt.Sprintf("127.79.%d.", rand.N(256)))
	steps := step.FindAllStringSubmatch(text, -1)
	script := "set -e\n"
	for i, s := range steps {
		script += fmt.Sprintf("echo step %d at $SECONDS s\n{\n%s} >step%[1]d.out 2>&1\n", i, s[1])
	}
	// Every metric that the page names must be served.
	metrics := regexp.MustCompile(`tracewell_\w+`).FindAllString(text, -1)
	ports := regexp.MustCompile(`127[.\d]+\.`).FindString(text)
	scrape := fmt.Sprintf("curl -fsS %s{1:7851,1:7849,11:7848}/metrics >metrics.out\n", ports)
	last := strings.LastIndex(script, "echo step")
	shell := exec.CommandContext(t.Context(), "bash", "-c", script[:last]+scrape+script[last:])
	shell.Dir, shell.Env = dir, []string{"PATH=" + dir + ":" + os.Getenv("PATH"), "HOME=" + dir, "GOMAXPROCS=" + cmp.Or(os.Getenv("GOMAXPROCS"), "2")}
	shell.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	progress, err := shell.Output()
	if shell.Process != nil {
		_ = syscall.Kill(-shell.Process.Pid, syscall.SIGKILL) // what a failed step left running
	}
	t.Logf("%s", progress)
	read := func(name string) string {
		out, _ := os.ReadFile(filepath.Join(dir, name)) // a step that did not run has printed nothing
		return string(out)
	}
	if err != nil {
		failed := strings.Count(string(progress), "\n") - 1
		t.Fatalf("%v in\n%s\nwhich printed\n%s\nThe bridge said\n%s", err, steps[failed][1], read(fmt.Sprintf("step%d.out", failed)), read("bridge.log"))
	}
	for i, s := range steps {
		out := read(fmt.Sprintf("step%d.out", i))
		for line := range strings.Lines(s[2]) {
			pattern := strings.NewReplacer(" … ", ".*", "…", ".*").Replace(regexp.QuoteMeta(strings.TrimSpace(line)))
			if !regexp.MustCompile("(?m)^" + pattern + "$").MatchString(out) {
				t.Errorf("%s\nprinted no line like %q, but\n%s", s[1], line, out)
			}
		}
	}
	for _, name := range metrics {
		if !strings.Contains(read("metrics.out"), "# TYPE "+name+" ") {
			t.Errorf("no program serves the metric %s", name)
		}
	}
}
