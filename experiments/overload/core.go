package main

import (
	"bufio"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// runOnOneCore runs a lab, and moves all its peers to the last core that this process may use, once they are loaded.
// It ends the measurement if an answer was wrong.
func runOnOneCore(command []string) {
	var allowed unix.CPUSet
	check(unix.SchedGetaffinity(0, &allowed))
	var cores []string
	var core int
	for n := 0; len(cores) < allowed.Count(); n++ {
		if allowed.IsSet(n) {
			cores, core = append(cores, fmt.Sprint(n)), n
		}
	}
	others := cores[:max(len(cores)-1, 1)]
	if len(others) > 3 { // the core before theirs may be its twin
		others = others[:len(others)-1]
	}
	lab := exec.Command("taskset", append([]string{"--cpu-list", strings.Join(others, ",")}, command...)...)
	output := must(lab.StderrPipe())
	lab.Stdout = lab.Stderr
	check(lab.Start())
	right := false
	for lines := bufio.NewScanner(output); lines.Scan(); {
		fmt.Fprintln(os.Stderr, lines.Text())
		right = right || strings.Contains(lines.Text(), " checked, 0 wrong")
		if strings.Contains(lines.Text(), "starting the traffic") {
			if *coreShare < 1 {
				go slowDown(core, *coreShare)
			}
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

// slowDown leaves others only a share of each millisecond on a core, for good. It needs the right to run in real time.
func slowDown(core int, share float64) {
	runtime.LockOSThread()
	var only unix.CPUSet
	only.Set(core)
	check(unix.SchedSetaffinity(0, &only))
	check(unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_FIFO, Priority: 1}, 0))
	rest := unix.NsecToTimespec(int64(share * float64(time.Millisecond)))
	for {
		for now, end := time.Now(), time.Now().Add(time.Millisecond-time.Duration(rest.Nano())); now.Before(end); {
			now = time.Now()
		}
		_ = unix.Nanosleep(&rest, nil) // a signal only makes one rest shorter
	}
}
