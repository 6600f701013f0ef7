package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"

	"github.com/larchain/tracewell/internal/storage/disk"
)

const manifestPrefix = "roll."

// A manifestCopy is one of the manifest's two files. Its name is empty until it
// is first written.
type manifestCopy struct {
	name string
	size int
	// bits are the flags that the file had when it was read.
	bits byte
}

// emptied reports whether the copy was saved after all the store's earlier
// files had vanished.
func (c manifestCopy) emptied() bool { return c.bits&emptiedBit != 0 }

// needsJournal reports whether the copy was saved while the store was open, and
// so is complete only together with the journal of that time.
func (c manifestCopy) needsJournal() bool { return c.bits&(lostBit|journaledBit) == journaledBit }

// openManifest merges all the manifest files in a folder, and works out whether
// the record of what the store has held is lost. For a folder of an earlier
// version, it enters the data files that are there. openedBefore says that the
// folder has had a store, so that finding no manifest is a loss.
func openManifest(f *folder, found listing, openedBefore bool) *manifest {
	m := &manifest{folder: f, records: map[fileID][]byte{}}
	whole, intact, damaged := m.read(found.manifests)
	// Having no manifest can be normal: version 4 had none if it had no
	// bundles, and earlier versions never had one. Version 5 saves one before
	// any other file.
	blank := len(intact) == 0 && !found.current && !slices.Contains(found.manifests, f.manifestOfVersion4())
	first, emptied := blank && !openedBefore, slices.ContainsFunc(intact, manifestCopy.emptied)
	// The journal is not lost if it was unreadable and became a recovery file.
	// In a folder that was emptied, the journal that is there may be a new one.
	noJournal := m.journaled && !found.hasJournal && len(found.recoveryFiles) == 0 || emptied && slices.ContainsFunc(intact, manifestCopy.needsJournal)
	m.lost.Store(!whole && !first || noJournal)
	m.emptied.Store(!noJournal && (emptied || blank && openedBefore && len(found.data) == 0))
	if !found.current {
		for id, size := range found.data {
			if id.gen == 0 {
				m.add(id, manifestEntry{size: size})
			}
		}
	}
	// A damaged copy is overwritten only if the other copy is complete.
	// Otherwise the operator may have a good one to put in its place.
	if len(intact) == 1 && whole && len(damaged) > 0 {
		m.copies = [2]manifestCopy{damaged[0], intact[0]}
	} else {
		copy(m.copies[max(2-len(intact), 0):], intact)
	}
	m.room = max(m.copies[0].size, m.copies[1].size)
	// A crash may have come between the writes of the two copies.
	m.dirty = true
	if whole || first {
		m.obsolete = m.others(found.manifests) // nothing is lost, so they hide nothing
	}
	return m
}

// read merges each of the named manifest files that is intact into m. whole
// says that at least one of them records no loss.
func (m *manifest) read(names []string) (whole bool, intact, damaged []manifestCopy) {
	for _, name := range names {
		b, err := disk.ReadFile(m.fs, name)
		if err != nil {
			continue
		}
		if name == m.manifestOfVersion4() {
			whole = m.mergeVersion4(b) || whole
		} else if bits, ok := m.merge(b); ok {
			whole, intact = whole || bits&lostBit == 0, append(intact, manifestCopy{name, len(b), bits})
		} else {
			damaged = append(damaged, manifestCopy{name: name, size: len(b)})
		}
	}
	return whole, intact, damaged
}

// others returns names without the names of the manifest's two copies.
func (m *manifest) others(names []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return name == m.copies[0].name || name == m.copies[1].name })
}

// recoverLost reports whether a lost manifest is back among the named files, as
// after the operator has restored it. It merges what it reads into m.
func (m *manifest) recoverLost(names []string) bool {
	if !m.lost.Load() {
		return false
	}
	whole, intact, _ := m.read(m.others(names))
	return whole && (!m.emptied.Load() || !slices.ContainsFunc(intact, manifestCopy.needsJournal))
}

// reserve grows the manifest's files ahead of a write that adds up to more
// files and items, so that the journal can still be emptied once the disk is
// full.
func (m *manifest) reserve(more int) error {
	need := manifestHeadSize + m.size + more*maxGrowth
	if need <= min(m.copies[0].size, m.copies[1].size) {
		return nil
	}
	m.room, m.dirty = int(sectorEnd(int64(need+need/4))), true
	err := m.save()
	if err != nil {
		m.room = 0
	}
	return err
}

// save writes and syncs both copies, if the manifest has changed, and then
// removes obsolete manifest files.
func (m *manifest) save() error {
	if !m.dirty {
		return nil
	}
	b := m.encode()
	for i := range m.copies {
		err := m.write(&m.copies[i], b)
		if err != nil && m.copies[i].name == "" {
			err = m.write(&m.copies[i], b)
		}
		if err != nil {
			// The next try starts with the copy that may be torn.
			m.copies = [2]manifestCopy{m.copies[i], m.copies[1-i]}
			return fmt.Errorf("saving the manifest: %w", err)
		}
	}
	// The removal must be durable: an old manifest that came back after a drop
	// would report the dropped shard as missing.
	for _, name := range m.obsolete {
		if err := disk.IgnoreMissing(m.fs.Remove(name)); err != nil {
			return err
		}
	}
	if len(m.obsolete) > 0 {
		if err := m.fs.SyncDir(); err != nil {
			return err
		}
	}
	m.dirty, m.obsolete = false, nil
	return nil
}

// write overwrites one copy with b, padded to the reserved room, and syncs it.
// After a failure other than a full disk it removes the file and clears c, so
// that the next try makes a new file.
func (m *manifest) write(c *manifestCopy, b []byte) error {
	if c.name != "" {
		if _, err := m.fs.Size(c.name); errors.Is(err, fs.ErrNotExist) {
			*c = manifestCopy{}
		}
	}
	c.name = cmp.Or(c.name, fmt.Sprintf("%s%08x.v%s-%s", manifestPrefix, rand.Uint32(), folderVersion, m.tag))
	if c.size < max(len(b), m.room) {
		b = append(b, make([]byte, max(m.room, int(sectorEnd(int64(len(b)))))-len(b))...)
	}
	err := m.fs.WriteAt(c.name, b, 0)
	if err == nil {
		err = m.fs.Sync(c.name)
	}
	if err == nil && c.size == 0 {
		err = m.fs.SyncDir()
	}
	switch {
	case err == nil:
		c.size = max(c.size, len(b))
	// The file may have a bad sector, or pages that the kernel has given up on.
	case !errors.Is(err, disk.ErrFull) && disk.IgnoreMissing(m.fs.Remove(c.name)) == nil:
		*c = manifestCopy{}
	default:
		_ = m.fs.Uncache(c.name)
	}
	return err
}

// manifestOfVersion4 returns the name of the manifest in a folder of version 4,
// which is read in an upgrade.
func (f *folder) manifestOfVersion4() string { return manifestPrefix + "v3-" + f.tag }
