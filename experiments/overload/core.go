package main

import (
	"bufio"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// runOnOneCore runs a lab, and moves all its peers to one core once they are loaded. It ends the measurement if an answer was wrong.
func runOnOneCore(command []string, core int) {
	// The core before theirs may be its twin.
	lab := exec.Command("taskset", append([]string{"--cpu-list", fmt.Sprint("0-", max(core-2, 0))}, command...)...)
	output := must(lab.StderrPipe())
	lab.Stdout = lab.Stderr
	check(lab.Start())
	right := false
	for lines := bufio.NewScanner(output); lines.Scan(); {
		fmt.Fprintln(os.Stderr, lines.Text())
		right = right || strings.Contains(lines.Text(), " checked, 0 wrong")
		if strings.Contains(lines.Text(), "starting the traffic") {
			for _, threads := range must(filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", lab.Process.Pid))) {
				for peer := range strings.FieldsSeq(string(must(os.ReadFile(threads)))) {
					check(exec.Command("taskset", "--all-tasks", "--cpu-list", "--pid", fmt.Sprint(core), peer).Run())
				}
			}
		}
	}
	if err := lab.Wait(); !right { // the first release's lab also fails a run for its refusals
		log.Fatalf("the lab did not find every answer right: %v", err)
	}
}
