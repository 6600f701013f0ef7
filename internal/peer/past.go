package peer

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/storage/disk"
)

// pastFile holds a version byte, the time of writing, the stays of the peers round this one, and the
// CRC-32 of those. Without it, a peer that restarts would deny the keys of holders that are down.
const (
	pastFile    = "neighbours"
	pastVersion = 1
	// It is written when a peer comes or goes, and otherwise every pastFresh, since a stay is forgotten a day after its end.
	pastFresh = time.Hour
)

// loadPast returns nothing if the file cannot be read.
func loadPast(folder disk.FS) []wire.Stay {
	saved, err := disk.ReadFile(folder, pastFile)
	r := codec.Unseal(saved)
	if err != nil || r.Byte() != pastVersion {
		return nil
	}
	now := time.Now()
	written := now.Add(-max(now.Sub(time.UnixMilli(int64(r.Uint64()))), 0))
	stays, _ := wire.DecodeStays(r.Rest(), written)
	return stays
}

// keepPast keeps pastFile up to date, until ctx ends. A folder that takes no writes is reported by the store.
func (p *Peer) keepPast(ctx context.Context) {
	var saved []wire.Stay
	var savedAt time.Time
	same := func(a, b wire.Stay) bool {
		return a.Contact == b.Contact && a.Met.Equal(b.Met) && a.Gone.Equal(b.Gone) && a.Away.Until.Equal(b.Away.Until)
	}
	for ended := false; !ended; {
		ended = beat.Sleep(ctx, beat.Align(tidyEvery)) != nil
		stays, now := p.member.Past(), time.Now()
		if slices.EqualFunc(stays, saved, same) && now.Sub(savedAt) < pastFresh {
			continue
		}
		head := binary.BigEndian.AppendUint64([]byte{pastVersion}, uint64(now.UnixMilli()))
		if disk.Replace(p.folder, pastFile, codec.Seal(wire.AppendStays(head, stays, now))) == nil {
			saved, savedAt = stays, now
		}
	}
}
