package transport

import "github.com/klauspost/reedsolomon"

// A reply to a client ends with spare pieces. Any n of them make up for any n lost
// pieces among the reply's last coverSize, so those losses cost no round trip.
// A piece that is lost earlier is pulled again while the rest are still coming.
//
// The code is Reed-Solomon's with a Cauchy matrix over GF(2^8). Only its field
// comes from the library, whose encoders invert a matrix as wide as the reply.
const (
	coverSize = maxFirstWindow
	maxSpares = 16
)

var field reedsolomon.LowLevel

// Lossiness, from 0 to 3, says that a caller's line loses packets in bursts, as a radio's does.
type lossiness uint8

const (
	// minSpares is enough for all but one reply in a thousand, with one more for
	// each 64 pieces, where 0.3% of packets are lost one at a time.
	minSpares = 2
	// sparesStep is the spares that each step of lossiness adds.
	sparesStep = 4
)

// lossinessFor returns the lossiness whose spares make up for so many lost pieces.
func lossinessFor(losses int) lossiness {
	return lossiness(min(max(losses-minSpares+sparesStep-1, 0)/sparesStep, 3))
}

// sparesFor returns how many spares go with a reply of total pieces.
func sparesFor(total int, l lossiness) int {
	return min(minSpares+min(total, coverSize)/64+int(l)*sparesStep, maxSpares, total)
}

// firstCovered returns the first piece that a reply's spares cover.
func firstCovered(total int) int { return max(total-coverSize, 0) }

// coefficient is the weight, in a spare, of the ith piece that it covers.
func coefficient(spare, i int) byte { return reedsolomon.Inv(byte(coverSize+spare) ^ byte(i)) }

// makeSpare writes a spare of body over buf.
func makeSpare(buf, body []byte, spare int) []byte {
	clear(buf)
	total := pieces(len(body))
	for first, seq := firstCovered(total), firstCovered(total); seq < total; seq++ {
		field.GalMulSliceXor(coefficient(spare, seq-first), cut(body, seq), buf)
	}
	return buf
}

// A spare is one that has come.
type spare struct {
	number int
	sum    []byte
}

// rebuild fills in the covered pieces that are nil, if there are spares enough,
// and returns their indices. They come out padded with zeros, in the spares' memory.
func rebuild(covered [][]byte, spares []spare) (lost []int) {
	for i, piece := range covered {
		if piece == nil {
			if lost = append(lost, i); len(lost) > len(spares) {
				return nil
			}
		}
	}
	// Each spare, less the pieces that have come, is an equation in the lost ones.
	rows := make([][]byte, len(lost))
	for r, s := range spares[:len(lost)] {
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
		scale, sum := reedsolomon.Inv(row[r]), spares[r].sum
		field.GalMulSlice(scale, row, row)
		field.GalMulSlice(scale, sum, sum)
		for other := range rows {
			if factor := rows[other][r]; other != r {
				field.GalMulSliceXor(factor, row, rows[other])
				field.GalMulSliceXor(factor, sum, spares[other].sum)
			}
		}
	}
	for r, i := range lost {
		covered[i] = spares[r].sum
	}
	return lost
}
