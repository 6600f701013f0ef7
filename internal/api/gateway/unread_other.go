//go:build !linux

package gateway

import (
	"net"
	"time"
)

func unreadFor(net.Conn) time.Duration { return 0 }

func lastSent(net.Conn) time.Time { return time.Time{} }

func hasUnread(net.Conn) bool { return false }

func hasEnded(net.Conn) bool { return false }

func backlogOf(net.Listener) (waiting, limit int) { return 0, 0 }
