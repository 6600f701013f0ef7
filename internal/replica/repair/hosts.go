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

// Each of these files holds a version byte, a list of contacts from a
// [planner.Snapshot], and the CRC-32 of both.
const (
	// hostsFile has the snapshot's Hosts. Without it, a peer that starts while
	// its link is down would take its own site for the whole network.
	hostsFile = "hosts"
	// retiredFile has the snapshot's Retired, to pass on to peers that missed
	// those retirement notices.
	retiredFile  = "retired-hosts"
	hostsVersion = 1
)

// loadList returns the contacts in a file. It reports false if the file exists
// and is unreadable or damaged.
func loadList(folder disk.FS, name string) ([]transport.Contact, bool) {
	saved, err := disk.ReadFile(folder, name)
	if r := codec.Unseal(saved); err == nil && r.Byte() == hostsVersion {
		if hosts, err := wire.DecodeContacts(r.Rest()); err == nil {
			return hosts, true
		}
	}
	return nil, errors.Is(err, fs.ErrNotExist)
}

// loadHosts returns the saved lists of hosts. If the known hosts cannot be
// read, it returns five placeholders that never answer, so that a retirement
// errs on the safe side.
func loadHosts(folder disk.FS) (hosts, retired []transport.Contact) {
	hosts, ok := loadList(folder, hostsFile)
	if !ok {
		for i := range byte(item.Quorum) {
			reserved := netip.AddrFrom4([4]byte{240, i, 0, 1})
			hosts = append(hosts, transport.Contact{ID: 1, Addr: netip.AddrPortFrom(reserved, 1)})
		}
	}
	retired, _ = loadList(folder, retiredFile)
	return hosts, retired
}

// keepHosts saves each new list, until ctx ends. A folder that takes no writes is reported by the store.
func (r *Repairer) keepHosts(ctx context.Context, hosts, retired []transport.Contact) {
	var retry <-chan time.Time
	save := func(name string, saved *[]transport.Contact, list []transport.Contact) {
		if slices.Equal(list, *saved) {
			return
		}
		if disk.Replace(r.cfg.Folder, name, codec.Seal(wire.AppendContacts([]byte{hostsVersion}, list))) == nil {
			*saved = list
		} else {
			retry = time.After(beat.Align(time.Minute))
		}
	}
	for {
		select {
		case <-r.hostsChanged:
		case <-retry:
		case <-ctx.Done():
			return
		}
		retry = nil
		snapshot := r.service.snapshot()
		save(retiredFile, &retired, snapshot.Retired)
		save(hostsFile, &hosts, snapshot.Hosts)
	}
}
