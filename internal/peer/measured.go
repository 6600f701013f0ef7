package peer

import (
	"context"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/storage/disk"
)

// measuredFile holds a version byte, the peer's place and uplink as a hint, and the CRC-32 of both. If all peers
// restarted without it, they would settle on a new frame of places, in which clients' tables and the mirrors mean nothing.
const (
	measuredFile    = "measured"
	measuredVersion = 1
)

func encodeMeasured(h hint.Hint) []byte { return codec.Seal(h.Append([]byte{measuredVersion})) }

// loadMeasured returns the zero Hint if the file cannot be read.
func loadMeasured(folder disk.FS) hint.Hint {
	if saved, err := disk.ReadFile(folder, measuredFile); err == nil && len(saved) > hint.Size {
		if h := hint.From([hint.Size]byte(saved[1:])); string(encodeMeasured(h)) == string(saved) {
			return h
		}
	}
	return hint.Hint{}
}

// keepMeasured keeps measuredFile up to date, until ctx ends. A folder that takes no writes is reported by the store.
func (s *session) keepMeasured(ctx context.Context, saved hint.Hint) {
	for ended := false; !ended; {
		ended = beat.Sleep(ctx, beat.Align(tidyEvery)) != nil
		own := s.member.Hint()
		if h := (hint.Hint{Place: own.Place, Uplink: own.Uplink}); h != saved && disk.Replace(s.folder, measuredFile, encodeMeasured(h)) == nil {
			saved = h
		}
	}
}
