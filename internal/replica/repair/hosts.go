package repair

import (
	"context"
	"errors"
	"io/fs"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/repair/planner"
	"github.com/larchain/tracewell/internal/storage/disk"
)

// hostsFile holds a version byte, a byte for [planner.Counts.Hosts], and the CRC-32 of both.
// Without it, a peer that starts while its line is down would take its own site for the network.
const (
	hostsFile    = "hosts"
	hostsVersion = 1
)

// loadHosts returns the count in a folder. One that cannot be read is taken to be a quorum.
func loadHosts(folder disk.FS) int {
	saved, err := disk.ReadFile(folder, hostsFile)
	if errors.Is(err, fs.ErrNotExist) {
		return 0
	}
	r := codec.Unseal(saved)
	version, hosts := r.Byte(), r.Int(planner.MaxHosts)
	if err != nil || r.Finish() != nil || version != hostsVersion {
		return item.Quorum
	}
	return hosts
}

// keepHosts saves each new count, until ctx ends. A folder that takes no writes is reported by the store.
func (r *Repairer) keepHosts(ctx context.Context, saved int) {
	var retry <-chan time.Time
	for {
		select {
		case <-r.recounted:
		case <-retry:
		case <-ctx.Done():
			return
		}
		hosts := r.service.Stats().Hosts
		if retry = nil; hosts == saved {
			continue
		}
		if disk.Replace(r.cfg.Folder, hostsFile, codec.Seal([]byte{hostsVersion, byte(hosts)})) == nil {
			saved = hosts
		} else {
			retry = time.After(beat.Align(time.Minute))
		}
	}
}
