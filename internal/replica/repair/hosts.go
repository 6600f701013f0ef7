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

// Each of these files holds a version byte, some contacts of a notice, and the CRC-32 of both.
const (
	// hostsFile has its Hosts. Without it, a peer that starts while its line is down would take its own site for the network.
	hostsFile = "hosts"
	// retiredFile has its Retired, for the peers that have missed those farewells.
	retiredFile  = "retired-hosts"
	hostsVersion = 1
)

// loadList returns the contacts in a file, and whether it is sound or absent.
func loadList(folder disk.FS, name string) ([]transport.Contact, bool) {
	saved, err := disk.ReadFile(folder, name)
	if r := codec.Unseal(saved); err == nil && r.Byte() == hostsVersion {
		if hosts, err := wire.DecodeContacts(r.Rest()); err == nil {
			return hosts, true
		}
	}
	return nil, errors.Is(err, fs.ErrNotExist)
}

// loadHosts returns the lists in a folder. Hosts that cannot be read are taken to be a quorum that never answers.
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

// ExpectHosts is for a folder of a release that may have kept no list of hosts. Unless it has one, it gets one that
// cannot be read. Its peer then retires only on a quorum, even if its line has been down ever since the upgrade.
func ExpectHosts(folder disk.FS) {
	if _, err := folder.Size(hostsFile); errors.Is(err, fs.ErrNotExist) {
		_ = disk.Replace(folder, hostsFile, []byte{0}) // A folder that takes no writes is not upgraded yet.
	}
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
		case <-r.recounted:
		case <-retry:
		case <-ctx.Done():
			return
		}
		retry = nil
		notice := r.service.posted()
		save(retiredFile, &retired, notice.Retired)
		save(hostsFile, &hosts, notice.Hosts)
	}
}
