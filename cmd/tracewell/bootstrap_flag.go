package main

import (
	"slices"
	"strings"

	"github.com/larchain/tracewell/internal/history"
	"github.com/larchain/tracewell/internal/host"
	"github.com/larchain/tracewell/internal/larchain/bundle"
)

// bootstrapFlag is for every command that joins a network.
type bootstrapFlag struct {
	Bootstrap []string `env:"TRACEWELL_BOOTSTRAP" placeholder:"HOST:PORT" help:"A peer to join through, besides those in the root file. May be repeated."`
}

// loadRoot reads a root file, and adds the flag's addresses to its own.
func (f bootstrapFlag) loadRoot(path string) (*history.Root, error) {
	var entries []string
	for _, entry := range f.Bootstrap {
		if entry = strings.TrimSpace(entry); entry == "" {
			continue
		}
		if err := host.CheckRemote("--bootstrap", entry); err != nil {
			return nil, err
		}
		entries = append(entries, entry)
	}
	root, err := bundle.LoadRoot(path)
	if err != nil {
		return nil, err
	}
	root.Bootstrap = slices.Concat(entries, root.Bootstrap)
	return root, nil
}
