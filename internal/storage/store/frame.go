package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"hash/crc32"

	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk"
)

// A salt starts every checksum of one store. Being secret, it keeps a search
// for the next frame from taking a transaction's data for one.
type salt uint32

const sumSize = 4

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func (s salt) sum(b []byte) uint32 {
	return crc32.Update(uint32(s), castagnoli, b)
}

// seal fills the first bytes of b with the checksum of the rest.
func (s salt) seal(b []byte) { binary.BigEndian.PutUint32(b, s.sum(b[sumSize:])) }

// unseal returns what follows the checksum, if it matches.
func (s salt) unseal(b []byte) ([]byte, bool) {
	if len(b) < sumSize {
		return nil, false
	}
	return b[sumSize:], binary.BigEndian.Uint32(b) == s.sum(b[sumSize:])
}

// A frame is a sealed head and then a sealed body. The head has a checksum of
// its own so that a lookup can read it alone, and a scan find its way after damage.
const (
	headSize  = sumSize + 4 + 6 + 32
	bodyStart = headSize + sumSize
	// maxBlock is the largest block number that a head has room for.
	maxBlock = 1<<48 - 1
)

type head struct {
	size  int // of the whole frame
	block uint64
	name  [32]byte
}

// nameOf returns the name in an item's frame. The keys of pages, tiles and epochs end in zeros, and may
// begin alike. Their names end with the kind and the middle of the key, so that their ids differ.
func nameOf(key item.Key) [32]byte {
	if namesKind(key.Kind) {
		key.Name[24] = byte(key.Kind)
		copy(key.Name[27:], key.Name[8:13])
	}
	return key.Name
}

func namesKind(kind item.Kind) bool {
	return kind == item.Page || kind == item.Tile || kind == item.Epoch
}

// keyOf is the inverse of [nameOf].
func keyOf(kind item.Kind, name [32]byte) item.Key {
	clear(name[kind.NameSize():])
	return item.Key{Kind: kind, Name: name}
}

// appendFrame appends a frame, whose body is what appendBody appends.
func (s salt) appendFrame(b []byte, name [32]byte, block uint64, appendBody func([]byte) []byte) []byte {
	start := len(b)
	b = appendBody(append(b, make([]byte, bodyStart)...))
	frame := b[start:]
	binary.BigEndian.PutUint32(frame[4:], uint32(len(frame)))
	putUint48(frame[8:], block)
	copy(frame[14:], name[:])
	s.seal(frame[:headSize])
	s.seal(frame[headSize:])
	return b
}

// renumber changes the block in a frame's head.
func (s salt) renumber(frame []byte, block uint64) {
	putUint48(frame[8:], block)
	s.seal(frame[:headSize])
}

// parseHead reads the head in the first headSize bytes of b.
func (s salt) parseHead(b []byte) (head, bool) {
	size := int(binary.BigEndian.Uint32(b[4:]))
	if size < bodyStart {
		return head{}, false
	}
	if _, ok := s.unseal(b[:headSize]); !ok {
		return head{}, false
	}
	return head{size: size, block: uint48(b[8:]), name: [32]byte(b[14:])}, true
}

func putUint48(b []byte, v uint64) {
	binary.BigEndian.PutUint16(b, uint16(v>>32))
	binary.BigEndian.PutUint32(b[2:], uint32(v))
}

func uint48(b []byte) uint64 {
	return uint64(binary.BigEndian.Uint16(b))<<32 | uint64(binary.BigEndian.Uint32(b[2:]))
}

// parseFrame returns the head and body of the frame that b should be.
func (s salt) parseFrame(b []byte) (head, []byte, error) {
	if h, ok := s.parseHead(b); ok && h.size == len(b) {
		if body, ok := s.unseal(b[headSize:]); ok {
			return h, body, nil
		}
	}
	return head{}, nil, errCorrupt
}

// scan calls visit for each sound head between two offsets of a file. The body
// is nil if the rest of the frame is not sound. Otherwise it is good until visit
// returns. scan counts the sectors that it skipped as unreadable, or gives 1 if
// only other reads failed.
//
// Only a body's checksum shows that a frame is as long as its head says: a file
// may have lost its end and grown again, and the journal holds bare heads. So
// after anything but a sound frame, scan tries the next offset.
func (f *folder) scan(name string, off, end int64, visit func(off int64, h head, body []byte) error) (unread int, err error) {
	var (
		buffer      = make([]byte, sectorSize+headSize)
		ahead       []byte      // the bytes at off
		sound       = int64(-1) // the end of the last frame that was
		skipped     int
		lastSkipped int64 // the end of that sector
	)
	for off+headSize <= end {
		step, err := 1, error(nil)
		if len(ahead) < headSize {
			// A read stops with the head's sector, since the next may be bad.
			ahead = buffer[:min(sectorEnd(off+headSize-1), end)-off]
			err = f.readAt(name, ahead, off)
		}
		if err != nil {
			step, ahead = int(sectorEnd(off)-off), nil
			if sector := sectorEnd(off + headSize - 1); errors.Is(err, errUnreadable) && sector != lastSkipped {
				skipped, lastSkipped = skipped+1, sector
			}
		} else if h, ok := f.salt.parseHead(ahead); ok {
			err = errCorrupt
			if off+int64(h.size) <= end {
				err = f.withBody(name, off, h, ahead, func(body []byte) error {
					step, sound = h.size, off+int64(h.size)
					return visit(off, h, body)
				})
			}
			if step == 1 && errors.Is(err, errCorrupt) {
				err = cmp.Or(visit(off, h, nil), err)
			}
		} else if off == sound {
			// By chance, the first bytes of a frame may make good a few that the last had lost.
			off, sound, ahead = off-sumSize, -1, nil
			continue
		}
		if ignoreCorrupt(err) != nil {
			return unread, err
		}
		if errors.Is(err, errUnreadable) {
			unread = max(skipped, 1)
		}
		off, ahead = off+int64(step), ahead[min(step, len(ahead)):]
	}
	return unread, nil
}

// withBody calls use if the frame at off is sound. Its first bytes are in ahead.
func (f *folder) withBody(name string, off int64, h head, ahead []byte, use func(body []byte) error) error {
	frame := ahead
	if len(ahead) < h.size {
		buffer := borrow(h.size)
		defer buffer.release()
		frame = buffer.b
		if err := f.readAt(name, frame, off); err != nil {
			return err
		}
	}
	_, body, err := f.salt.parseFrame(frame[:h.size])
	if err != nil {
		return err
	}
	return use(body)
}

// sectorEnd returns the offset of the sector after the one that holds off.
func sectorEnd(off int64) int64 { return (off/sectorSize + 1) * sectorSize }

// ignoreCorrupt returns err, unless it says that bytes are corrupt.
func ignoreCorrupt(err error) error {
	if errors.Is(err, errCorrupt) {
		return nil
	}
	return err
}

// sizeOf returns the size of a file, which is zero if there is none.
func (f *folder) sizeOf(name string) (int64, error) {
	size, err := f.fs.Size(name)
	return size, disk.IgnoreMissing(err)
}
