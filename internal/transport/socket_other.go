//go:build !linux

package transport

import "net"

var trainOption []byte

func enableTrains(*net.UDPConn) bool { return false }

func trainSize([]byte) int { return 0 }
