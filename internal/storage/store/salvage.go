package store

import (
	"crypto/rand"
	"fmt"
	"hash/crc32"
	"math/bits"
	"slices"
	"strings"

	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk"
)

// Before a journal is emptied, the frames of items and blobs that a replay could
// not put in place are saved in a file of salvage. A journal that could not be
// read becomes such a file itself. The store then adopts those that it lacks.
// So damage to the journal costs only the frames that it touches.

const salvagePrefix = "salvage-"

func (f *folder) salvageFile(id string) string { return salvagePrefix + id + "." + f.tag }

func (j *journal) findSalvage(files map[string]int64) {
	for name := range files {
		if strings.HasPrefix(name, salvagePrefix) && strings.HasSuffix(name, j.tag) {
			j.addSalvage(name)
		}
	}
}

func (j *journal) addSalvage(name string) {
	if !slices.Contains(j.salvaged, name) {
		j.salvaged, j.adoptions = append(j.salvaged, name), 0
	}
}

// salvage saves frames. If it must do so again, that makes no second file.
func (j *journal) salvage(frames []byte) error {
	if len(frames) == 0 {
		return nil
	}
	name := j.salvageFile(fmt.Sprintf("%08x", crc32.ChecksumIEEE(frames)))
	if err := disk.Replace(j.fs, name, frames); err != nil {
		return err
	}
	j.addSalvage(name)
	return nil
}

// salvageWhole makes a file of salvage of the journal, since a read error may pass.
func (j *journal) salvageWhole() error {
	// A journal that cannot even be opened is a fault, which the operator must hear of.
	if err := j.fs.Sync(j.journalFile); err != nil {
		return err
	}
	name := j.salvageFile(rand.Text()[:8])
	if err := j.fs.Rename(j.journalFile, name); err != nil {
		return err
	}
	j.addSalvage(name)
	j.size = 0
	return j.fs.SyncDir()
}

// adopt stores the salvaged frames that the store lacks. A file that cannot all be
// read, or stored, is kept. It is tried again after twice as many calls each time.
func (s *Store) adopt() {
	j := s.journal
	if len(j.salvaged) == 0 || s.Fault() != nil {
		return
	}
	if j.adoptions++; bits.OnesCount(j.adoptions) > 1 {
		return
	}
	for _, name := range slices.Clone(j.salvaged) {
		if unread, err := s.adoptFile(name); err == nil && unread == 0 && disk.IgnoreMissing(s.fs.Remove(name)) == nil {
			j.salvaged = slices.DeleteFunc(j.salvaged, func(other string) bool { return other == name })
		}
	}
}

func (s *Store) adoptFile(name string) (unread int, err error) {
	size, err := s.sizeOf(name)
	if err != nil {
		return 0, err
	}
	b := batch{sound: map[frameName]bool{}}
	var bundles []frameName
	stage := func(h head, body []byte) error {
		n := frameName{s.homeOf(h, body), h.name}
		if lacking, err := s.lacks(&b, n); !lacking {
			return err
		}
		body = slices.Clone(body)
		b.add(n, h.block, len(body), func(frame []byte) []byte { return append(frame, body...) })
		if n.table.kind() == item.Bundle {
			bundles = append(bundles, n)
		}
		if b.size >= batchSize {
			return s.flush(&b)
		}
		return nil
	}
	if unread, err = s.eachWrite(name, size, func(w write) error { return s.eachFrameOf(w, stage) }, stage); err == nil {
		err = s.flush(&b)
	}
	// A bundle is set aside if its code was in the damage.
	for _, n := range bundles {
		_, _ = mending(s, func() (entry, error) {
			t := s.table(n.table)
			e, err := t.find(n.name)
			if err == nil {
				err = s.checkBlobs(t, e)
			}
			return e, err
		})
	}
	return unread, err
}

// homeOf returns the table in which a sound frame belongs.
func (s *Store) homeOf(h head, body []byte) tableID {
	key := item.BundleKey(h.block)
	if key.Name != h.name {
		if h.block == 0 && new(parsed).parse(s.salt, body) != nil {
			return blobTable(h.name)
		}
		key = item.LocatorKey(h.name)
	}
	return tableOf(key.Kind, s.config.Sharding.Of(key))
}
