package bridge

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/admit"
	"github.com/larchain/tracewell/internal/storage/disk"
)

const (
	spoolName = "spool.%d"
	// A spool's file is removed once none of its records is needed. A few that wait long keep whole files, up to spoolLimit.
	spoolFileSize = 8 << 20
	spoolLimit    = 3 * maxWave
	// spoolSpare is left free on the disk, for receipts and progress.
	spoolSpare = 2 * receiptsFileSize
	// minSpooled is the smallest record that is worth a read each time that it is sent.
	minSpooled = 4 << 10
)

// A spool keeps a backfill's large records in the bridge's folder, until they are settled. So batches can be
// large and slow peers can be waited for, in little memory. The source would not do: a node builds
// an old block anew each time.
//
// Nothing in it is synced or outlives the run. It is safe for concurrent use.
type spool struct {
	fsys disk.FS
	// fail is told if a record cannot be read back.
	fail     func(error)
	removals sync.WaitGroup

	mu      sync.Mutex
	current *spoolFile // or nil
	files   int        // that are on the disk
	serial  int
}

type spoolFile struct {
	name    string
	size    int64
	records int // that are needed
	create  sync.Once
}

// A spooled record implements [admit.Spooled].
type spooled struct {
	spool *spool
	file  *spoolFile
	// head is the record without its parts.
	head         *item.Record
	offset       int64
	length, size int
	users        atomic.Int32
}

// clear removes every file. No record may be in use.
func (s *spool) clear() error {
	s.removals.Wait()
	names, err := disk.List(s.fsys)
	for name := range names {
		var number int
		if _, scan := fmt.Sscanf(name, spoolName, &number); scan == nil && name == fmt.Sprintf(spoolName, number) {
			err = errors.Join(err, s.fsys.Remove(name))
		}
	}
	return err
}

// put writes a record, which then has one user. It returns nil for one that must stay in memory: it is
// small, or too long to be read for each request, or the disk has no room.
func (s *spool) put(rec *item.Record) *spooled {
	size := admit.Size(rec)
	if size < minSpooled || size > admit.BatchBytes {
		return nil
	}
	data := codec.Seal(appendParts(make([]byte, 0, size), rec.Parts))
	at := &spooled{spool: s, head: &item.Record{Key: rec.Key, Block: rec.Block, Stub: rec.Stub}, length: len(data), size: size}
	if !s.allot(at) {
		return nil
	}
	at.file.create.Do(func() { _ = s.fsys.WriteAt(at.file.name, nil, 0) }) // records are written in any order, and each would fail too
	if at.retain(); s.fsys.WriteAt(at.file.name, data, at.offset) != nil {
		at.release()
		return nil
	}
	return at
}

// allot finds a record its place, and reports whether there is one.
func (s *spool) allot(at *spooled) bool {
	s.mu.Lock()
	full := s.current == nil || s.current.size+int64(at.length) > spoolFileSize
	s.mu.Unlock()
	if full {
		if free, err := s.fsys.Probe(); err != nil || free < spoolSpare+spoolFileSize {
			return false
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.current == nil || s.current.size+int64(at.length) > spoolFileSize {
		if s.files == spoolLimit/spoolFileSize {
			return false
		}
		s.serial, s.files = s.serial+1, s.files+1
		s.current = &spoolFile{name: fmt.Sprintf(spoolName, s.serial)}
	}
	at.file, at.offset = s.current, s.current.size
	at.file.size, at.file.records = at.file.size+int64(at.length), at.file.records+1
	return true
}

// retain adds a user, who must call release. Both do nothing for nil.
func (at *spooled) retain() {
	if at != nil {
		at.users.Add(1)
	}
}

// release never waits for the disk: the placer calls it.
func (at *spooled) release() {
	if at == nil || at.users.Add(-1) > 0 {
		return
	}
	s := at.spool
	s.mu.Lock()
	defer s.mu.Unlock()
	if at.file.records--; at.file.records > 0 {
		return
	}
	if s.current == at.file {
		s.current = nil
	}
	s.removals.Go(func() {
		_ = s.fsys.Remove(at.file.name) // clear tries again
		s.mu.Lock()
		defer s.mu.Unlock()
		s.files--
	})
}

// Size implements [admit.Spooled].
func (at *spooled) Size() int { return at.size }

// Load implements [admit.Spooled].
func (at *spooled) Load(scratch []byte) (*item.Record, error) {
	data, rec := slices.Grow(scratch[:0], at.length)[:at.length], *at.head
	err := at.spool.fsys.ReadAt(at.file.name, data, at.offset)
	if err == nil {
		rec.Parts, err = readParts(codec.Unseal(data))
	}
	if err != nil && at.users.Load() > 0 { // a request may outlast its offer
		at.spool.fail(fmt.Errorf("reading %v back from %s: %w", rec.Key, at.file.name, err))
	}
	return &rec, err
}

func appendParts(b []byte, parts []item.PackedPart) []byte {
	b = binary.AppendUvarint(b, uint64(len(parts)))
	for _, p := range parts {
		b = binary.AppendUvarint(codec.AppendBytes(b, p.Data), uint64(len(p.Blobs)))
		for _, blob := range p.Blobs {
			b = codec.AppendBytes(append(b, blob.Hash[:]...), blob.Packed)
		}
	}
	return b
}

func readParts(r *codec.Reader) ([]item.PackedPart, error) {
	parts := make([]item.PackedPart, r.Count(1))
	for i := range parts {
		parts[i].Data = r.Bytes()
		for range r.Count(len(item.BlobHash{})) {
			parts[i].Blobs = append(parts[i].Blobs, item.PackedBlob{Hash: r.Hash(), Packed: r.Bytes()})
		}
	}
	return parts, r.Finish()
}
