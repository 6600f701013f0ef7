package historydisk

import (
	"crypto/subtle"
	"encoding/binary"
	"hash/crc32"
	"slices"
)

// A file is a run of sectors. Each has a piece of the contents, padded with zeros,
// then the length of the contents and a checksum. The last piece is the XOR of the
// others, so any one sector can be worked out from the rest.
const (
	sectorSize = 4096
	pieceSize  = sectorSize - 8
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// checksum covers a sector's place too, so that one which was written elsewhere does not pass.
func checksum(index int, sector []byte) uint32 {
	return crc32.Update(uint32(index), castagnoli, sector[:pieceSize+4])
}

// sectorsFor returns how many sectors a file of some length has.
func sectorsFor(length int) int { return (length+pieceSize-1)/pieceSize + 1 }

func encode(data []byte) []byte {
	count := sectorsFor(len(data))
	raw := make([]byte, count*sectorSize)
	parity := raw[(count-1)*sectorSize:][:pieceSize]
	for i := range count {
		sector := raw[i*sectorSize:][:sectorSize]
		if i < count-1 {
			copy(sector[:pieceSize], data[i*pieceSize:])
			subtle.XORBytes(parity, parity, sector[:pieceSize])
		}
		binary.BigEndian.PutUint32(sector[pieceSize:], uint32(len(data)))
		binary.BigEndian.PutUint32(sector[pieceSize+4:], checksum(i, sector))
	}
	return raw
}

// A condition says how a file was found.
type condition uint8

const (
	sound condition = iota
	worn            // one sector was worked out from the rest
	lost            // more than one is bad
	plain           // none is good: the file is its contents alone, as earlier releases wrote it
)

func decode(raw []byte) ([]byte, condition) {
	pieces, length := map[int][]byte{}, 0
	for i := range len(raw) / sectorSize {
		if sector := raw[i*sectorSize:][:sectorSize]; binary.BigEndian.Uint32(sector[pieceSize+4:]) == checksum(i, sector) {
			pieces[i], length = sector[:pieceSize], int(binary.BigEndian.Uint32(sector[pieceSize:]))
		}
	}
	count := sectorsFor(length)
	if len(pieces) == 0 {
		return raw, plain
	} else if len(pieces) < count-1 {
		return nil, lost
	}
	state, all, missing := sound, make([][]byte, count), make([]byte, pieceSize)
	for i := range all {
		if all[i] = pieces[i]; all[i] != nil {
			subtle.XORBytes(missing, missing, all[i])
		} else {
			all[i], state = missing, state+1
		}
	}
	if state >= lost {
		return nil, lost
	}
	return slices.Concat(all...)[:length], state
}
