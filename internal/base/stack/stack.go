// Package stack grows a new goroutine's stack while that is cheap.
//
// Go doubles a stack by copying it and adjusting each frame. A request that
// runs deep does that three or four times, each time with more frames.
package stack

// never is a variable, or the compiler would leave the frames out.
var never bool

// Grow makes the stack 16 KB, which is enough for a search among peers.
//
//go:noinline
func Grow() {
	if never {
		var frame [11 << 10]byte
		keep(frame[:])
	}
}

// GrowDeep makes the stack 32 KB, which is enough for a usual replay within a search.
//
//go:noinline
func GrowDeep() {
	if never {
		var frame [23 << 10]byte
		keep(frame[:])
	}
}

//go:noinline
func keep([]byte) {}
