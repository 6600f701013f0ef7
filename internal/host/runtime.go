package host

import (
	"os"
	"runtime"
)

// BeFrugal tunes the Go runtime for a process that is a guest on its machine.
// GOMAXPROCS in the environment overrides it.
func BeFrugal() {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), 2))
	}
}
