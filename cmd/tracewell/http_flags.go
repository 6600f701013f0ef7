package main

import (
	"context"
	"fmt"
	"net"
	"strings"
)

// checkHosts refuses a value that no request's host name could match.
func checkHosts(names []string) error {
	for _, name := range names {
		if strings.ContainsAny(name, ":/ ") || name != "*" && strings.Contains(name, "*") {
			return fmt.Errorf("--allow-host %q: write one name with no scheme or port, such as traces.example", name)
		}
	}
	return nil
}

// checkOrigins refuses a value that no browser would send. A page from a file sends "null".
func checkOrigins(origins []string) error {
	for _, origin := range origins {
		scheme, site, _ := strings.Cut(strings.TrimSuffix(origin, "/"), "://")
		if origin != "*" && origin != "null" && (scheme == "" || site == "" || strings.ContainsAny(scheme+site, "/*?# ")) {
			return fmt.Errorf("--allow-origin %q: write one scheme, host and port, such as http://localhost:3000", origin)
		}
	}
	return nil
}

// listenHTTP opens a port that asks for no login, and warns if it is not on loopback.
func listenHTTP(ctx context.Context, addr, warning string) (net.Listener, error) {
	l, err := new(net.ListenConfig).Listen(ctx, "tcp", strings.TrimSpace(addr))
	if err != nil {
		return nil, fmt.Errorf("%w; choose another address with --listen HOST:PORT", err)
	}
	if !l.Addr().(*net.TCPAddr).IP.IsLoopback() {
		fmt.Fprintln(stderr, "tracewell: warning:", warning)
	}
	return l, nil
}
