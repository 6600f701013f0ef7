package fetch_test

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"
)

func TestATableFromBeforePeersFoundTheirPlacesIsRenewed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, _ := newRootedWorld(t, rand.New(rand.NewPCG(1, 0)))
		w.net.SetModel(wan)
		c := w.tracer()
		c.trace(0)
		time.Sleep(time.Minute)
		w.hintAll(wan)
		for range 2 {
			c.trace(0)
			time.Sleep(time.Minute)
		}
		right := 0
		for _, p := range w.peers {
			if c.Table().Hint(p.Contact).Agrees(p.hint) {
				right++
			}
		}
		if right < len(w.peers)*9/10 {
			t.Errorf("the client has the new hints of %d of %d peers", right, len(w.peers))
		}
	})
}

func TestATableThatIsRightIsNotRenewedEarly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, _ := newRootedWorld(t, rand.New(rand.NewPCG(1, 0)))
		c := w.tracer()
		c.trace(0)
		for block := range uint64(10) {
			time.Sleep(time.Minute)
			c.trace(block % 2)
		}
		if w.renewals.Load() > 0 {
			t.Errorf("%d slices were renewed", w.renewals.Load())
		}
	})
}
