//go:build !linux

package host

func slackenTimers() {}
