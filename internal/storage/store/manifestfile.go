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

// A manifestCopy is one of a manifest's two files. It has no name until it is first written.
type manifestCopy struct {
	name string
	size int
	// bits are those that it had when it was read.
	bits byte
}

func (c manifestCopy) emptied() bool { return c.bits&emptiedBit != 0 }

func (c manifestCopy) journalAway() bool { return c.bits&journalAwayBit != 0 }

// crashed reports whether the copy is complete only together with the journal of its time.
func (c manifestCopy) crashed() bool { return c.bits&(lostBit|journaledBit) == journaledBit }

// openManifest reads all the manifests of a folder. One of an earlier version is given its files.
// openedBefore says that this version has saved one there.
func openManifest(f *folder, found listing, openedBefore bool) *manifest {
	m := &manifest{folder: f, pages: map[tableID][]byte{}}
	whole, sound, damaged := m.read(found.manifests)
	// Version 4 had none if it had no bundles, and earlier versions never. Version 5 saves one before any other file.
	blank := len(sound) == 0 && !found.current && !slices.Contains(found.manifests, f.manifestOfVersion4())
	first, emptied := blank && !openedBefore, slices.ContainsFunc(sound, manifestCopy.emptied)
	// A journal that cannot be read becomes a file of salvage. In a folder that was emptied, the journal may be a new one.
	// Without a manifest, nothing says that the last stop was clean.
	noJournal := (m.journaled || len(sound) == 0 && (found.current || len(found.data) > 0)) && !found.hasJournal && len(found.salvage) == 0
	wasAway := slices.ContainsFunc(sound, manifestCopy.journalAway)
	beyondReturn := wasAway && f.journalFile != f.interimJournal() || emptied && (noJournal || slices.ContainsFunc(sound, manifestCopy.crashed))
	m.lost.Store(!whole && !first || beyondReturn)
	m.emptied.Store(!beyondReturn && (emptied || blank && openedBefore && len(found.data) == 0))
	m.journalAway.Store((noJournal || wasAway) && !beyondReturn)
	if !found.current {
		for _, file := range found.data {
			if file.gen == 0 {
				m.add(file.table, holding{files: []segment{{0, file.size}}})
			}
		}
	}
	for _, id := range found.orphans {
		if first && id.hasPositions() {
			m.add(id, holding{files: []segment{{0, bodyStart}}})
		}
	}
	for _, c := range sound {
		m.upgrading |= c.bits & (unnamedBundlesBit | unnamedIndexBit | unlistedBit)
	}
	if first && len(m.pages) > 0 {
		m.upgrading |= unnamedBundlesBit | unlistedBit
	}
	// A damaged copy is kept until the manifest is whole, since its operator may have a good one to put in its place.
	if len(sound) == 1 && whole && len(damaged) > 0 {
		m.copies = [2]manifestCopy{damaged[0], sound[0]}
	} else {
		copy(m.copies[max(2-len(sound), 0):], sound)
	}
	m.room = max(m.copies[0].size, m.copies[1].size)
	// A crash may have come between the two writes.
	m.dirty = true
	if whole || first {
		m.obsolete = m.others(found.manifests) // none of which is the lost one
	}
	return m
}

// read merges those of some files that are sound, and reports whether any of them has lost nothing.
func (m *manifest) read(names []string) (whole bool, sound, damaged []manifestCopy) {
	for _, name := range names {
		b, err := disk.ReadFile(m.fs, name)
		if err != nil {
			continue
		}
		if name == m.manifestOfVersion4() {
			whole = m.mergeVersion4(b) || whole
		} else if bits, ok := m.merge(b); ok {
			whole, sound = whole || bits&lostBit == 0, append(sound, manifestCopy{name, len(b), bits})
		} else {
			damaged = append(damaged, manifestCopy{name: name, size: len(b)})
		}
	}
	return whole, sound, damaged
}

// others returns the names that are not those of the copies.
func (m *manifest) others(names []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return name == m.copies[0].name || name == m.copies[1].name })
}

// regain looks for the lost manifest among a folder's, and reports whether it is back.
func (m *manifest) regain(names []string) bool {
	if !m.lost.Load() {
		return false
	}
	whole, sound, _ := m.read(m.others(names))
	return whole && (!m.emptied.Load() || !slices.ContainsFunc(sound, manifestCopy.crashed))
}

// reserve makes room in the files for so many more files and items, so that the journal can be emptied on a full disk.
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

// save makes the manifest durable.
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
	// One that came back after a drop would list the shard again.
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

func (f *folder) manifestOfVersion4() string { return manifestPrefix + "v3-" + f.tag }
