package store

import (
	"crypto/subtle"
	"encoding/binary"
	"slices"
)

// Each frame of the journal is followed, from the next sector on, by its parity:
// the XOR of its pieces of one sector's length. Any one sector of the frame can
// be worked out from that and the rest.
//
// The parity frame ends with a frame of its own, in other sectors. That has the checksum
// of each sector of the guarded frame, and their diagonal: the XOR of those sectors,
// each shifted by one byte more than the last. It too gives any one sector, and
// both together give any two. So two bad sectors cost nothing, wherever they lie.

// A mark starts the name of a frame of parity. The offset and size of the frame
// that it guards follow, at 8 and 16.
const parityMark, diagonalMark = 1, 2

// maxParitySize is the most that appendParity adds to a frame of up to 3 MB.
const maxParitySize = 5 * sectorSize

// appendParity appends padding and a parity frame to a frame that will lie at off.
func (s salt) appendParity(frame []byte, off int64, lap uint64) []byte {
	e := entry{off: off, size: len(frame)}
	name := [32]byte{parityMark}
	binary.BigEndian.PutUint64(name[8:], uint64(e.off))
	binary.BigEndian.PutUint64(name[16:], uint64(e.size))
	pad := func(b []byte) []byte {
		end := off + int64(len(b))
		return append(b, make([]byte, sectorEnd(end-1)-end)...)
	}
	return s.appendFrame(pad(frame), name, lap, func(b []byte) []byte {
		start := len(b)
		b = append(b, make([]byte, min(e.size, sectorSize))...)
		fold(b[start:], frame)
		name[0] = diagonalMark
		return s.appendFrame(pad(b), name, lap, func(b []byte) []byte {
			for _, sector := range sectorsOf(e) {
				b = binary.BigEndian.AppendUint32(b, s.sum(sector.in(frame)))
			}
			start := len(b)
			b = append(b, make([]byte, diagonalSize(e))...)
			foldDiagonal(b[start:], frame, e)
			return b
		})
	})
}

// A sector is the range of a frame that lies in one sector of the journal, from a column of that on.
type sector struct{ from, to, column int }

func (s sector) in(frame []byte) []byte { return frame[s.from:s.to] }

func sectorsOf(e entry) (sectors []sector) {
	for from := 0; from < e.size; {
		column := int((e.off + int64(from)) % sectorSize)
		to := min(from+sectorSize-column, e.size)
		sectors, from = append(sectors, sector{from, to, column}), to
	}
	return sectors
}

func diagonalSize(e entry) int {
	end := int(e.off%sectorSize) + e.size
	return min(end, sectorSize) + end/sectorSize
}

// fold XORs each piece of a frame into parity.
func fold(parity, frame []byte) {
	for piece := range slices.Chunk(frame, sectorSize) {
		subtle.XORBytes(parity, parity[:len(piece)], piece)
	}
}

// foldDiagonal XORs each sector of the frame at e into diagonal.
func foldDiagonal(diagonal, frame []byte, e entry) {
	for i, sector := range sectorsOf(e) {
		part := diagonal[i+sector.column:]
		subtle.XORBytes(part, part, sector.in(frame))
	}
}

// guarded returns where the frame lies whose parity or diagonal has this head, at off.
func guarded(h head, off int64) (e entry, ok bool) {
	start, size := binary.BigEndian.Uint64(h.name[8:]), binary.BigEndian.Uint64(h.name[16:])
	ok = (h.name[0] == parityMark || h.name[0] == diagonalMark) && size >= bodyStart && size <= uint64(off) && start <= uint64(off)-size &&
		uint64(h.size-bodyStart) >= min(size, sectorSize)
	return entry{off: int64(start), size: int(size)}, ok
}

// restore returns the body of the damaged frame at e of a journal. It is given the offset, head and
// body of a frame that guards it. The body is nil if that is damaged too.
func (f *folder) restore(name string, e entry, off int64, h head, body []byte) ([]byte, error) {
	frame := make([]byte, e.size)
	for _, sector := range sectorsOf(e) {
		if err := f.readAt(name, sector.in(frame), e.off+int64(sector.from)); ignoreCorrupt(err) != nil {
			return nil, err
		}
	}
	if h.name[0] == diagonalMark {
		return f.salt.restoreByDiagonal(frame, e, body, nil)
	}
	// The parity may be sound though its frame is not. The restored frame's checksums tell.
	parity, err := f.read(name, off+bodyStart, min(e.size, sectorSize))
	if err != nil {
		return nil, err
	}
	// The journals of earlier programs have no diagonal.
	if at := int(sectorEnd(off+int64(bodyStart+len(parity))-1) - off - bodyStart); len(body) >= at+bodyStart {
		return f.salt.restoreByDiagonal(frame, e, body[at+bodyStart:], parity)
	}
	return f.salt.restoreByParity(frame, e, parity)
}

// restoreByParity mends one sector. It overwrites parity.
func (s salt) restoreByParity(frame []byte, e entry, parity []byte) ([]byte, error) {
	fold(parity, frame) // What is left is the error. The checksums tell which sector has it.
	flip := func(sector sector) {
		for i := sector.from; i < sector.to; i++ {
			frame[i] ^= parity[i%sectorSize]
		}
	}
	for _, sector := range sectorsOf(e) {
		flip(sector)
		if _, body, err := s.parseFrame(frame); err == nil {
			return body, nil
		}
		flip(sector)
	}
	return nil, errCorrupt
}

// restoreByDiagonal mends one sector from the body of a diagonal's frame, or two if it has the parity too, which it overwrites.
func (s salt) restoreByDiagonal(frame []byte, e entry, body, parity []byte) ([]byte, error) {
	sectors := sectorsOf(e)
	if len(body) != len(sectors)*sumSize+diagonalSize(e) {
		return nil, errCorrupt
	}
	var bad []int
	for i, sector := range sectors {
		if s.sum(sector.in(frame)) != binary.BigEndian.Uint32(body[i*sumSize:]) {
			bad = append(bad, i)
			clear(sector.in(frame))
		}
	}
	// What is left of the diagonal and the parity is the XOR of the bad sectors.
	diagonal := slices.Clone(body[len(sectors)*sumSize:])
	foldDiagonal(diagonal, frame, e)
	if len(bad) == 2 && parity != nil {
		// Each byte of the first gives that of the second in its column, which lies further along the diagonal.
		fold(parity, frame)
		first, second := sectors[bad[0]], sectors[bad[1]]
		for column := range second.to - second.from {
			b := parity[(second.from+column)%sectorSize]
			if column >= first.column {
				b ^= diagonal[bad[0]+column]
			}
			frame[second.from+column] = b
			diagonal[bad[1]+column] ^= b
		}
		bad = bad[:1]
	}
	if len(bad) == 1 {
		sector := sectors[bad[0]]
		copy(sector.in(frame), diagonal[bad[0]+sector.column:])
	}
	_, restored, err := s.parseFrame(frame)
	return restored, err
}
