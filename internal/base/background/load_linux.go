package background

import (
	"bufio"
	"fmt"
	"os"
)

// readTicks returns zero if a sandbox hides them. Time that a hypervisor has taken is not idle.
func readTicks() cpuTicks {
	file, err := os.Open("/proc/stat")
	if err != nil {
		return cpuTicks{}
	}
	defer file.Close()
	var user, nice, system, idle, iowait, irq, softirq, steal uint64
	if _, err := fmt.Fscanf(bufio.NewReader(file), "cpu %d %d %d %d %d %d %d %d", &user, &nice, &system, &idle, &iowait, &irq, &softirq, &steal); err != nil {
		return cpuTicks{}
	}
	return cpuTicks{all: user + nice + system + idle + iowait + irq + softirq + steal, idle: idle + iowait}
}
