package main

import (
	"strings"

	"github.com/larchain/tracewell/internal/chains"
	"github.com/larchain/tracewell/internal/overlay/host"
	"github.com/larchain/tracewell/internal/proof/history"
)

// bootstrapFlag is for every command that joins a network.
type bootstrapFlag struct {
	Bootstrap []string `env:"TRACEWELL_BOOTSTRAP" placeholder:"HOST:PORT" help:"A peer to join through, besides those in the root file. May be repeated."`
}

// entries returns the flag's addresses, checked.
func (f bootstrapFlag) entries() ([]string, error) {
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
	return entries, nil
}

// loadRoot reads a root file, and adds the flag's addresses to its own.
func (f bootstrapFlag) loadRoot(path string) (*history.Root, error) {
	_, joining, err := f.loadRoots(path)
	return joining, err
}

// loadRoots returns a root file as it is, and with the flag's peers.
func (f bootstrapFlag) loadRoots(path string) (root, joining *history.Root, err error) {
	entries, err := f.entries()
	if err != nil {
		return nil, nil, err
	}
	if root, err = chains.LoadRoot(path); err != nil {
		return nil, nil, err
	}
	joining, err = root.WithBootstrap(entries...)
	return root, joining, err
}
