package history

import (
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"unicode"
)

// WithBootstrap returns a copy of the root that names other peers, given as HOST:PORT, before its own.
func (r *Root) WithBootstrap(entries ...string) (*Root, error) {
	more := *r
	more.Bootstrap, more.given = nil, r.given+len(entries)
	if err := more.addBootstrap(slices.Concat(entries, r.Bootstrap)); err != nil {
		return nil, err
	}
	return &more, nil
}

// Given returns the entries that [Root.WithBootstrap] has added.
func (r *Root) Given() []string { return r.Bootstrap[:min(r.given, len(r.Bootstrap))] }

func (r *Root) addBootstrap(entries []string) error {
	for _, entry := range entries {
		entry = strings.TrimSpace(entry)
		if !isHostPort(entry) {
			return fmt.Errorf("bootstrap address %q is not HOST:PORT", entry)
		}
		r.Bootstrap = append(r.Bootstrap, entry)
	}
	return nil
}

// isHostPort reports whether a text is an address that a root file may have.
func isHostPort(entry string) bool {
	host, port, err := net.SplitHostPort(entry)
	number, portErr := strconv.ParseUint(port, 10, 16)
	odd := strings.ContainsFunc(host, func(c rune) bool { return c == ' ' || !unicode.IsPrint(c) })
	return err == nil && portErr == nil && number != 0 && host != "" && !odd
}
