// Package host fits a peer to a volunteer's machine: its addresses, its line
// and its memory.
package host

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/overlay/transport"
)

// ListenUDP opens a peer's socket. If the machine does not have the address
// yet, as at boot, it says so and waits. Messages name the flag that set addr.
func ListenUDP(ctx context.Context, flag, addr string, logger *slog.Logger) (*transport.Socket, error) {
	return listen(ctx, flag, addr, logger, transport.Listen)
}

// ListenTCP is [ListenUDP] for a TCP listener.
func ListenTCP(ctx context.Context, flag, addr string, logger *slog.Logger) (net.Listener, error) {
	return listen(ctx, flag, addr, logger, func(addr string) (net.Listener, error) { return net.Listen("tcp", addr) })
}

// CheckAddress reports a flag's value that is not of the form HOST:PORT.
func CheckAddress(flag, addr string) error {
	_, port, err := net.SplitHostPort(strings.TrimSpace(addr))
	if err == nil {
		_, err = strconv.ParseUint(port, 10, 16)
	}
	if err != nil {
		return fmt.Errorf("%s %q: write HOST:PORT, such as 127.0.0.1:7847 or [::1]:7847", flag, addr)
	}
	return nil
}

// CheckRemote is [CheckAddress] for an address to call, which needs both parts.
func CheckRemote(flag, addr string) error {
	host, port, _ := net.SplitHostPort(addr)
	if number, err := strconv.ParseUint(port, 10, 16); err != nil || number == 0 || host == "" || strings.ContainsAny(host, " /") {
		return fmt.Errorf("%s %q: write HOST:PORT, such as 192.0.2.7:7847 or [2001:db8::7]:7847", flag, addr)
	}
	return nil
}

func listen[T any](ctx context.Context, flag, addr string, logger *slog.Logger, open func(string) (T, error)) (none T, _ error) {
	if err := CheckAddress(flag, addr); err != nil {
		return none, err
	}
	addr = strings.TrimSpace(addr)
	for warned := false; ; warned = true {
		socket, err := open(addr)
		switch {
		case err == nil:
			return socket, nil
		case errors.Is(err, syscall.EADDRINUSE):
			return none, fmt.Errorf("%s %s: %w: stop the program that has the port, or choose another", flag, addr, syscall.EADDRINUSE)
		case !errors.Is(err, syscall.EADDRNOTAVAIL):
			return none, fmt.Errorf("%s %s: %w", flag, addr, err)
		case !warned:
			logger.Warn(fmt.Sprintf("%s %s is not an address of this machine. Waiting until it is. A router's outside address belongs in --advertise.", flag, addr))
		}
		if beat.Sleep(ctx, 2*time.Second) != nil {
			return none, context.Cause(ctx)
		}
	}
}
