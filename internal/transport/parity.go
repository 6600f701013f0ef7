package transport

import "crypto/subtle"

// A reply to a client carries a spare piece after each group of pieces: their
// XOR. One loss in a group then costs no round trip. Spares are numbered after
// the reply's own pieces, and are never pulled or sent twice. The last piece,
// being short, belongs to no group; it is its own spare.
const groupSize = 24

// groupOf returns the pieces that spare number g covers, in a reply of total pieces.
func groupOf(g, total int) (first, end int) {
	return g * groupSize, min((g+1)*groupSize, total-1)
}

// spareFor returns the spare that follows a piece, if one does.
func spareFor(seq, total int) (int, bool) {
	if seq == total-1 {
		return seq, true
	}
	_, end := groupOf(seq/groupSize, total)
	return total + seq/groupSize, seq == end-1
}

// payload returns a piece of a reply, or a spare, which it makes in buf.
func payload(buf *[dataPayload]byte, body []byte, seq, total int) []byte {
	if seq < total {
		return cut(body, seq, dataPayload)
	}
	clear(buf[:])
	for i, end := groupOf(seq-total, total); i < end; i++ {
		subtle.XORBytes(buf[:], buf[:], cut(body, i, dataPayload))
	}
	return buf[:]
}

// rebuild turns a spare into the piece that its group lacks, if that is exactly one.
func rebuild(spare []byte, g int, pieces [][]byte, have []bool) (seq int, ok bool) {
	first, end := groupOf(g, len(pieces))
	seq = -1
	for i := first; i < end; i++ {
		switch {
		case have[i] && len(pieces[i]) == len(spare):
		case have[i] || seq >= 0:
			return 0, false
		default:
			seq = i
		}
	}
	for i := first; i < end && seq >= 0; i++ {
		subtle.XORBytes(spare, spare, pieces[i])
	}
	return seq, seq >= 0
}
