package store

import (
	"crypto/subtle"
	"encoding/binary"
	"slices"
)

// Each frame of the journal is followed, from the next sector on, by a parity
// frame: the XOR of the frame's sector-sized pieces. As in RAID 5, any one lost
// sector can be worked out from the parity and the rest.
//
// The parity frame ends with a nested frame, in other sectors. That has the
// checksum of each sector of the protected frame, and their diagonal parity:
// the XOR of those sectors, each shifted by one byte more than the last. The
// diagonal too restores any one sector, and both together restore any two. So
// two bad sectors lose nothing, wherever they lie.

// The name of a parity or diagonal frame starts with one of these bytes. The
// offset and size of the protected frame follow, at bytes 8 and 16.
const parityMagic, diagonalMagic = 1, 2

// maxParitySize is the most that appendParity adds to a frame of up to 3 MB.
const maxParitySize = 5 * sectorSize

// appendParity appends padding and a parity frame to a frame that will lie at off.
func (s salt) appendParity(frame []byte, off int64, cycle uint64) []byte {
	e := entry{off: off, size: len(frame)}
	name := [32]byte{parityMagic}
	binary.BigEndian.PutUint64(name[8:], uint64(e.off))
	binary.BigEndian.PutUint64(name[16:], uint64(e.size))
	pad := func(b []byte) []byte {
		end := off + int64(len(b))
		return append(b, make([]byte, sectorEnd(end-1)-end)...)
	}
	return s.appendFrame(pad(frame), name, cycle, func(b []byte) []byte {
		start := len(b)
		b = append(b, make([]byte, min(e.size, sectorSize))...)
		xorPieces(b[start:], frame)
		name[0] = diagonalMagic
		return s.appendFrame(pad(b), name, cycle, func(b []byte) []byte {
			for _, sector := range sectorsOf(e) {
				b = binary.BigEndian.AppendUint32(b, s.sum(sector.in(frame)))
			}
			start := len(b)
			b = append(b, make([]byte, diagonalSize(e))...)
			xorDiagonal(b[start:], frame, e)
			return b
		})
	})
}

// A sector is the bytes frame[from:to] that lie in one disk sector of the
// journal. column is their offset within that disk sector.
type sector struct{ from, to, column int }

func (s sector) in(frame []byte) []byte { return frame[s.from:s.to] }

// sectorsOf divides the frame at e along the disk's sector boundaries.
func sectorsOf(e entry) (sectors []sector) {
	for from := 0; from < e.size; {
		column := int((e.off + int64(from)) % sectorSize)
		to := min(from+sectorSize-column, e.size)
		sectors, from = append(sectors, sector{from, to, column}), to
	}
	return sectors
}

// diagonalSize returns the length of the diagonal parity of the frame at e: up
// to a sector, and a byte for each shift.
func diagonalSize(e entry) int {
	end := int(e.off%sectorSize) + e.size
	return min(end, sectorSize) + end/sectorSize
}

// xorPieces XORs each sector-sized piece of a frame into parity.
func xorPieces(parity, frame []byte) {
	for piece := range slices.Chunk(frame, sectorSize) {
		subtle.XORBytes(parity, parity[:len(piece)], piece)
	}
}

// xorDiagonal XORs each sector of the frame at e into diagonal, with the i-th
// sector shifted by i bytes.
func xorDiagonal(diagonal, frame []byte, e entry) {
	for i, sector := range sectorsOf(e) {
		part := diagonal[i+sector.column:]
		subtle.XORBytes(part, part, sector.in(frame))
	}
}

// protectedFrame reports whether h, found at off, is the head of a parity or
// diagonal frame, and returns where the frame that it protects lies.
func protectedFrame(h head, off int64) (e entry, ok bool) {
	start, size := binary.BigEndian.Uint64(h.name[8:]), binary.BigEndian.Uint64(h.name[16:])
	ok = (h.name[0] == parityMagic || h.name[0] == diagonalMagic) && size >= bodyStart && size <= uint64(off) && start <= uint64(off)-size &&
		uint64(h.size-bodyStart) >= min(size, sectorSize)
	return entry{off: int64(start), size: int(size)}, ok
}

// restore rebuilds the damaged frame at e of a journal from its parity, and
// returns its body. off, h and body describe the parity or diagonal frame that
// protects it. body is nil if that frame is damaged too.
func (f *folder) restore(name string, e entry, off int64, h head, body []byte) ([]byte, error) {
	frame := make([]byte, e.size)
	for _, sector := range sectorsOf(e) {
		if err := f.readAt(name, sector.in(frame), e.off+int64(sector.from)); ignoreCorrupt(err) != nil {
			return nil, err
		}
	}
	if h.name[0] == diagonalMagic {
		return f.salt.restoreByDiagonal(frame, e, body, nil)
	}
	// The parity bytes may be intact though their frame is not. The restored
	// frame's checksums decide.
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

// restoreByParity repairs one bad sector of frame, by trying the correction on
// each sector until the checksums pass, and returns the body. It overwrites
// parity.
func (s salt) restoreByParity(frame []byte, e entry, parity []byte) ([]byte, error) {
	xorPieces(parity, frame) // This leaves the flipped bits. The checksums tell which sector has them.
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

// restoreByDiagonal repairs frame from the body of its diagonal frame, and
// returns frame's body. It can repair one bad sector, or two if it is given the
// parity too, which it overwrites.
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
	// XORing the good sectors out of the diagonal and the parity leaves the XOR
	// of the bad sectors.
	diagonal := slices.Clone(body[len(sectors)*sumSize:])
	xorDiagonal(diagonal, frame, e)
	if len(bad) == 2 && parity != nil {
		// Each byte of the first bad sector gives, by the parity, the second's
		// byte in the same column. That byte is then removed from the diagonal,
		// further along.
		xorPieces(parity, frame)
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
