// Package addressbook keeps a few peers' addresses in a folder, so that a
// program can rejoin when the root file's bootstrap peers are long gone.
package addressbook

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/storage/disk"
)

const (
	// File holds a version byte, a list of contacts, and the CRC-32 of both.
	File    = "addresses"
	version = 1
	// Size is the most contacts in a book. If nine in ten have left, one is still there 99 times in 100.
	Size = 48

	// A book is saved soon after the start, in case the program is killed, and
	// then less and less often: few peers leave in ten minutes.
	firstPause, longestPause = 2 * time.Second, 10 * time.Minute
)

// Load returns the book in a folder, or nothing if it cannot be read.
func Load(folder disk.FS) []transport.Contact {
	saved, err := disk.ReadFile(folder, File)
	r := codec.Unseal(saved)
	if err != nil || r.Byte() != version {
		return nil
	}
	contacts, _ := wire.DecodeContacts(r.Rest())
	return contacts[:min(len(contacts), Size)]
}

// Save puts contacts at the front of a folder's book. The old entries fill what
// room is left, so a program that is cut off does not forget the way back.
func Save(folder disk.FS, contacts []transport.Contact) error {
	old := Load(folder)
	var book []transport.Contact
	for _, c := range slices.Concat(contacts, old) {
		if len(book) < Size && !slices.ContainsFunc(book, func(b transport.Contact) bool { return b.ID == c.ID || b.Addr == c.Addr }) {
			book = append(book, c)
		}
	}
	if !slices.ContainsFunc(book, func(c transport.Contact) bool { return !slices.Contains(old, c) }) {
		return nil
	}
	return disk.Replace(folder, File, codec.Seal(wire.AppendContacts([]byte{version}, book)))
}

// Keep saves what pick returns, best first, from time to time and once more
// when ctx ends. It logs only the first of a run of failures.
func Keep(ctx context.Context, folder disk.FS, pick func() []transport.Contact, logger *slog.Logger) {
	failing := false
	for pause, ended := firstPause, false; !ended; {
		ended = beat.Sleep(ctx, beat.Align(pause)) != nil
		contacts := pick()
		if len(contacts) == 0 {
			continue
		}
		err := Save(folder, contacts)
		if err != nil && !failing {
			logger.Warn("cannot save the addresses of peers", "err", err)
		}
		failing, pause = err != nil, min(2*pause, longestPause)
	}
}
