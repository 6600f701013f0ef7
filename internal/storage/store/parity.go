package store

import (
	"crypto/subtle"
	"encoding/binary"
	"slices"
)

// Each frame of the journal is followed, from the next sector on, by its parity:
// the XOR of its pieces of one sector's length. Any one sector of the frame can
// be worked out from that and the rest, so a bad one costs nothing.

// parityMark starts the name of a parity frame. The offset and size of the
// frame that it guards follow, at 8 and 16.
const parityMark = 1

// maxParitySize is the most that appendParity adds.
const maxParitySize = 2*sectorSize + bodyStart

// appendParity appends padding and a parity frame to a frame that will lie at off.
func (s salt) appendParity(frame []byte, off int64, lap uint64) []byte {
	name, end := [32]byte{parityMark}, off+int64(len(frame))
	binary.BigEndian.PutUint64(name[8:], uint64(off))
	binary.BigEndian.PutUint64(name[16:], uint64(len(frame)))
	size := len(frame)
	frame = append(frame, make([]byte, sectorEnd(end-1)-end)...)
	return s.appendFrame(frame, name, lap, func(b []byte) []byte {
		start := len(b)
		b = append(b, make([]byte, min(size, sectorSize))...)
		fold(b[start:], frame[:size])
		return b
	})
}

// fold XORs each piece of a frame into parity.
func fold(parity, frame []byte) {
	for piece := range slices.Chunk(frame, sectorSize) {
		subtle.XORBytes(parity, parity[:len(piece)], piece)
	}
}

// guarded returns where the frame lies whose parity has this head, at off.
func guarded(h head, off int64) (e entry, ok bool) {
	start, size := binary.BigEndian.Uint64(h.name[8:]), binary.BigEndian.Uint64(h.name[16:])
	ok = h.name[0] == parityMark && size >= bodyStart && size <= uint64(off) && start <= uint64(off)-size &&
		uint64(h.size-bodyStart) == min(size, sectorSize)
	return entry{off: int64(start), size: int(size)}, ok
}

// restore returns the body of a frame of the journal that has one bad sector.
// It overwrites parity.
func (f *folder) restore(name string, e entry, parity []byte) ([]byte, error) {
	frame := make([]byte, e.size)
	var sectors [][2]int // as ranges of frame
	for from := 0; from < e.size; {
		to := min(int(sectorEnd(e.off+int64(from))-e.off), e.size)
		if err := f.readAt(name, frame[from:to], e.off+int64(from)); ignoreCorrupt(err) != nil {
			return nil, err
		}
		sectors, from = append(sectors, [2]int{from, to}), to
	}
	fold(parity, frame) // What is left is the error. The checksums tell which sector has it.
	flip := func(sector [2]int) {
		for i := sector[0]; i < sector[1]; i++ {
			frame[i] ^= parity[i%sectorSize]
		}
	}
	for _, sector := range sectors {
		flip(sector)
		if _, body, err := f.salt.parseFrame(frame); err == nil {
			return body, nil
		}
		flip(sector)
	}
	return nil, errCorrupt
}
