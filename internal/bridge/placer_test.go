package bridge_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/overlay/transport"
)

// The first event keeps the placer busy while the others come. See journal/bugs/starved-placer.md.
func TestEventsThatHaveWaitedShareOnePassOverTheQueues(t *testing.T) {
	simulate(t, layout{peers: 8, blocks: 1}, func(t *testing.T, n *network) {
		r := n.bridge(setup{})
		time.Sleep(10 * time.Second)
		var calls sync.WaitGroup
		places := make([]int, 200)
		for i := range places {
			calls.Go(func() { places[i] = must(r.InRound(t.Context(), func() { time.Sleep(10 * time.Millisecond) })) })
			time.Sleep(time.Microsecond)
		}
		if calls.Wait(); slices.Max(places) != len(places) {
			t.Errorf("the largest round had %d events", slices.Max(places))
		}
	})
}

// The placer is held up for a minute just as its first offers go out.
func TestAPeerIsNotSlowBecauseItsAnswerHasWaitedForThePlacer(t *testing.T) {
	var offered chan struct{}
	first := sync.OnceFunc(func() { close(offered) })
	simulate(t, layout{peers: 8, blocks: 4, onOffer: func(context.Context, int) (transport.Response, bool) {
		first()
		time.Sleep(time.Second)
		return transport.Response{}, false
	}}, func(t *testing.T, n *network) {
		offered = make(chan struct{})
		r := n.bridge(setup{})
		<-offered
		must(r.InRound(t.Context(), func() { time.Sleep(time.Minute) }))
		if timeout := must(r.SoftTimeout(t.Context())); timeout > 5*time.Second {
			t.Errorf("it now expects offers to take %v", timeout)
		}
	})
}
