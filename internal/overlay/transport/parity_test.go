package transport

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestAnySparesMakeUpForAsManyPieces(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		body := make([]byte, maxSpares*dataPayload+random.IntN(300_000))
		_, _ = rand.NewChaCha8([32]byte{byte(len(body))}).Read(body)
		total, n := pieces(len(body)), 1+random.IntN(maxSpares)
		first := firstCovered(total)
		var covered [][]byte
		for seq := first; seq < total; seq++ {
			covered = append(covered, cut(body, seq))
		}
		for _, i := range random.Perm(len(covered))[:n] {
			covered[i] = nil
		}
		var spares []spare
		for _, number := range random.Perm(maxSpares)[:n] {
			spares = append(spares, spare{number, makeSpare(make([]byte, dataPayload), body, number)})
		}
		if rebuild(covered, spares[1:]) != nil || len(rebuild(covered, spares)) != n {
			t.Fatalf("%d bytes: %d lost pieces do not take as many spares", len(body), n)
		}
		for i, piece := range covered {
			if !bytes.HasPrefix(piece, cut(body, first+i)) {
				t.Fatalf("%d bytes, %d lost: piece %d is wrong", len(body), n, first+i)
			}
		}
	}
}
