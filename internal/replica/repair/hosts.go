package repair

import (
	"context"
	"errors"
	"io/fs"
	"net/netip"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk"
)

// hostsFile holds a version byte, the contacts of a notice's Hosts, and the CRC-32 of both.
// Without it, a peer that starts while its line is down would take its own site for the network.
const (
	hostsFile    = "hosts"
	hostsVersion = 1
)

// loadHosts returns the list in a folder. One that cannot be read is taken to be a quorum of hosts that never answer.
func loadHosts(folder disk.FS) (hosts []transport.Contact) {
	saved, err := disk.ReadFile(folder, hostsFile)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if r := codec.Unseal(saved); err == nil && r.Byte() == hostsVersion {
		if hosts, err := wire.DecodeContacts(r.Rest()); err == nil {
			return hosts
		}
	}
	for i := range byte(item.Quorum) {
		reserved := netip.AddrFrom4([4]byte{240, i, 0, 1})
		hosts = append(hosts, transport.Contact{ID: 1, Addr: netip.AddrPortFrom(reserved, 1)})
	}
	return hosts
}

// keepHosts saves each new list, until ctx ends. A folder that takes no writes is reported by the store.
func (r *Repairer) keepHosts(ctx context.Context, saved []transport.Contact) {
	var retry <-chan time.Time
	for {
		select {
		case <-r.recounted:
		case <-retry:
		case <-ctx.Done():
			return
		}
		hosts := r.service.posted().Hosts
		if retry = nil; slices.Equal(hosts, saved) {
			continue
		}
		if disk.Replace(r.cfg.Folder, hostsFile, codec.Seal(wire.AppendContacts([]byte{hostsVersion}, hosts))) == nil {
			saved = hosts
		} else {
			retry = time.After(beat.Align(time.Minute))
		}
	}
}
