package proc

import (
	"os"
	"strconv"
	"sync"
	"syscall"
)

// usualNice is that with which the process started. Linux's system call gives 20 less it.
var usualNice = sync.OnceValue(func() int {
	priority, _ := syscall.Getpriority(syscall.PRIO_PROCESS, 0) // it cannot fail for the caller
	return 20 - priority
})

// Favour gives this process nine times a usual one's share of a full core, until undo is called. A child that it starts meanwhile has that for good.
// It does nothing without the right to.
func Favour() (undo func()) {
	setNice(usualNice() - 10)
	return func() { setNice(usualNice()) }
}

func setNice(nice int) {
	for range 2 { // a thread that began during the first pass may have the old value
		threads, _ := os.ReadDir("/proc/self/task")
		for _, thread := range threads {
			if id, err := strconv.Atoi(thread.Name()); err == nil {
				_ = syscall.Setpriority(syscall.PRIO_PROCESS, id, nice)
			}
		}
	}
}
