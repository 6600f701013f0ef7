package transport

import "github.com/klauspost/reedsolomon"

// A reply to a client ends with parity pieces. Any n of them restore any n lost
// pieces among the reply's last coverSize, so those losses cost no round trip.
// A piece that is lost earlier is pulled again while the rest are still coming.
//
// The code is Reed-Solomon with a Cauchy matrix over GF(2^8). Only the field
// arithmetic comes from the library, whose encoders invert a matrix as wide as
// the reply.
const (
	coverSize = maxFirstWindow
	maxParity = 16
)

var field reedsolomon.LowLevel

// Lossiness, from 0 to 3, says that a caller's line loses packets in bursts, as a radio's does.
type lossiness uint8

const (
	// minParity parity pieces, plus one for each 64 data pieces, are enough for
	// all but one reply in a thousand, if 0.3% of packets are lost one at a
	// time.
	minParity = 2
	// parityStep is how many parity pieces each step of lossiness adds.
	parityStep = 4
)

// lossinessFor returns the lossiness whose parity pieces make up for so many lost pieces.
func lossinessFor(losses int) lossiness {
	return lossiness(min(max(losses-minParity+parityStep-1, 0)/parityStep, 3))
}

// parityFor returns how many parity pieces go with a reply of total pieces.
func parityFor(total int, l lossiness) int {
	return min(minParity+min(total, coverSize)/64+int(l)*parityStep, maxParity, total)
}

// firstCovered returns the first piece that a reply's parity pieces cover.
func firstCovered(total int) int { return max(total-coverSize, 0) }

// coefficient is the weight of the ith covered piece in the parity piece with
// the given number.
func coefficient(number, i int) byte { return reedsolomon.Inv(byte(coverSize+number) ^ byte(i)) }

// makeParity computes one of body's parity pieces, overwriting buf.
func makeParity(buf, body []byte, number int) []byte {
	clear(buf)
	total := pieces(len(body))
	for first, seq := firstCovered(total), firstCovered(total); seq < total; seq++ {
		field.GalMulSliceXor(coefficient(number, seq-first), cut(body, seq), buf)
	}
	return buf
}

// A parityPiece is a received parity piece and its number.
type parityPiece struct {
	number int
	sum    []byte
}

// rebuild fills in the covered pieces that are nil, if there are enough parity
// pieces, and returns their indices. The restored pieces are padded with zeros,
// and reuse the parity pieces' memory.
func rebuild(covered [][]byte, parity []parityPiece) (lost []int) {
	for i, piece := range covered {
		if piece == nil {
			if lost = append(lost, i); len(lost) > len(parity) {
				return nil
			}
		}
	}
	// Each parity piece, less the pieces that have come, is an equation in the lost ones.
	rows := make([][]byte, len(lost))
	for r, s := range parity[:len(lost)] {
		for i, piece := range covered {
			if piece == nil {
				rows[r] = append(rows[r], coefficient(s.number, i))
			} else {
				field.GalMulSliceXor(coefficient(s.number, i), piece, s.sum)
			}
		}
	}
	// Every square part of a Cauchy matrix has an inverse, so no pivot is zero.
	for r, row := range rows {
		scale, sum := reedsolomon.Inv(row[r]), parity[r].sum
		field.GalMulSlice(scale, row, row)
		field.GalMulSlice(scale, sum, sum)
		for other := range rows {
			if factor := rows[other][r]; other != r {
				field.GalMulSliceXor(factor, row, rows[other])
				field.GalMulSliceXor(factor, sum, parity[other].sum)
			}
		}
	}
	for r, i := range lost {
		covered[i] = parity[r].sum
	}
	return lost
}
