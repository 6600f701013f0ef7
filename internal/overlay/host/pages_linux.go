package host

import (
	"fmt"
	"os"
	"runtime"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// hugeHeap is address space, and takes memory only as the heap grows into it.
const hugeHeap = 512 << 20

// PreferHugePages has the start of the heap use huge pages, where Linux gives those only on request. That
// saves an archive node, which walks large trees, a seventh of its time. The runtime makes no such request, but it reuses what was freed.
func PreferHugePages() {
	_ = syscall.Madvise(make([]byte, hugeHeap), syscall.MADV_HUGEPAGE) // a kernel without them works as before
	runtime.GC()
}

// releaseProgram gives back the pages of the program's own file, which return from the page cache as they are used. Packages' initializers
// have touched many that a peer never needs again, go-ethereum's above all. A mapping with a changed page, as a loader leaves, is left alone.
func releaseProgram() {
	program, _ := os.Executable()
	maps, _ := os.ReadFile("/proc/self/smaps")
	var start, end uintptr
	for line := range strings.Lines(string(maps)) {
		switch f := strings.Fields(line); {
		case len(f) > 1 && !strings.HasSuffix(f[0], ":"):
			if _, err := fmt.Sscanf(f[0], "%x-%x", &start, &end); err != nil || strings.Contains(f[1], "w") || !strings.HasSuffix(line, " "+program+"\n") {
				start, end = 0, 0
			}
		case len(f) > 1 && f[0] == "Anonymous:" && f[1] == "0" && start < end:
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, end-start, unix.MADV_DONTNEED)
		}
	}
}
