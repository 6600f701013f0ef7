package ledger

import "math/bits"

// A random is a SplitMix64 generator. The ledger draws with it and with
// integers alone, so that a seed gives one chain on every processor and under
// every release of Go.
type random uint64

func (r *random) next() uint64 {
	*r += 0x9e3779b97f4a7c15
	z := uint64(*r)
	z = (z ^ z>>30) * 0xbf58476d1ce4e5b9
	z = (z ^ z>>27) * 0x94d049bb133111eb
	return z ^ z>>31
}

// below returns a number from 0 to n-1, or 0 if n is 0.
func (r *random) below(n uint64) uint64 {
	high, _ := bits.Mul64(r.next(), n)
	return high
}

// index returns an index into n elements.
func (r *random) index(n int) int { return int(r.below(uint64(n))) }

// percent reports true p times in a hundred.
func (r *random) percent(p int) bool { return r.index(100) < p }

// part returns up to half of an amount, and at least 1 if there is any.
func (r *random) part(amount uint64) uint64 { return min(amount, 1+r.below(amount/2)) }

// A lottery draws indices in proportion to their weights, in constant time.
type lottery [1 << 16]uint16

func newLottery(weights []uint64) *lottery {
	var total, sum uint64
	for _, w := range weights {
		total += w
	}
	l, filled := new(lottery), uint64(0)
	for i, w := range weights {
		for sum += w; filled < sum*uint64(len(l))/total; filled++ {
			l[filled] = uint16(i)
		}
	}
	return l
}

// zipf returns a lottery over n ranks, in which rank k has weight 1/k.
func zipf(n int) *lottery {
	weights := make([]uint64, n)
	for i := range weights {
		weights[i] = 1 << 32 / uint64(i+1)
	}
	return newLottery(weights)
}

func (l *lottery) draw(r *random) int { return int(l[uint16(r.next())]) }
