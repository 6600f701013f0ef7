//go:build !linux

package runqueue

// kernelFiles has none of Linux's counts.
type kernelFiles struct{}

func (*kernelFiles) text(string) string    { return "" }
func (*kernelFiles) names(string) []string { return nil }
