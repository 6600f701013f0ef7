package wire

import (
	"encoding/binary"
	"time"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/proof/item"
)

// An Offer is what a reader needs to choose holders and split the work.
type Offer struct {
	// Speed is how fast the holder expects to send, in bytes a second.
	Speed int
	// Wait is how long a reply would queue for the holder's link.
	Wait time.Duration
	// Sizes has the rough length of each part that was asked for.
	Sizes []int
}

// Sizes travel as the sums of at most maxRuns runs of parts, so that any offer
// fits a short datagram.
const (
	maxRuns   = 64
	sizeUnit  = 256
	speedUnit = 1 << 10
	maxSpeed  = 1 << 30
	maxWaitMs = 60_000
)

func runLength(parts int) int { return (parts + maxRuns - 1) / maxRuns }

func (o Offer) append(b []byte) []byte {
	b = binary.AppendUvarint(b, uint64(min(o.Speed, maxSpeed)/speedUnit))
	b = binary.AppendUvarint(b, uint64(min(o.Wait.Milliseconds(), maxWaitMs)))
	b = binary.AppendUvarint(b, uint64(len(o.Sizes)))
	run, sum := runLength(len(o.Sizes)), 0
	for i, size := range o.Sizes {
		if sum += size; (i+1)%run == 0 || i == len(o.Sizes)-1 {
			b = binary.AppendUvarint(b, uint64((sum+sizeUnit/2)/sizeUnit))
			sum = 0
		}
	}
	return b
}

func readOffer(r *codec.Reader) Offer {
	o := Offer{
		Speed: max(r.Int(maxSpeed/speedUnit), 1) * speedUnit,
		Wait:  time.Duration(r.Int(maxWaitMs)) * time.Millisecond,
		Sizes: make([]int, r.Int(item.MaxParts)),
	}
	for rest, run := o.Sizes, runLength(len(o.Sizes)); len(rest) > 0; {
		n := min(run, len(rest))
		each := r.Int(item.MaxSize/sizeUnit+1) * sizeUnit / n
		for i := range n {
			rest[i] = each
		}
		rest = rest[n:]
	}
	return o
}
