//go:build !linux

package background

func giveWay() (restore func()) { return func() {} }
