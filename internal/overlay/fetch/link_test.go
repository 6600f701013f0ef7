package fetch_test

import (
	"context"
	"crypto/sha256"
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/history/historytest"
)

// lacksLink makes a holder of block 0's locator answer with a checkpoint of that block alone, and counts those answers.
func (w *world) lacksLink(p *testPeer, sent chan<- struct{}) {
	old := historytest.Header(historytest.NewBuilder(sha256.Sum256(w.items[0].Parts[0].Data)), 0).Portable()
	p.behave(func(_ context.Context, q wire.Read, honest []byte) []byte {
		answer, parts, _ := wire.CutAnswer(honest)
		if q.Known > 0 || answer.Status != wire.StatusParts {
			answer.Status = wire.StatusBehind
			return answer.Encode()
		}
		select {
		case sent <- struct{}{}:
		default:
		}
		r := codec.NewReader(parts)
		r.Bytes()
		return slices.Concat(honest[:len(honest)-len(parts)], codec.AppendBytes(nil, old), r.Rest())
	})
}

func TestASearchGoesOnAfterALocatorThatStopsShortOfThePin(t *testing.T) {
	for _, linked := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			w, sent := newPassingWorld(t), make(chan struct{}, 1)
			holders := w.rankedFor(w.locator(0))[:8]
			for _, p := range holders {
				w.lacksLink(p, sent)
			}
			go func() {
				if <-sent; linked {
					time.Sleep(time.Second)
					holders[7].behave(nil)
				}
			}()
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			c := w.client()
			got, err := c.Get(ctx, fetch.Want{Key: w.locator(0), Parts: 1})
			if linked && (err != nil || got.From != holders[7].Contact) {
				t.Errorf("with one linked holder, it came from %v: %v", got.From, err)
			} else if !linked && (!errors.Is(err, fetch.ErrUnavailable) || fetch.IsLie(err) || !strings.Contains(err.Error(), "link")) {
				t.Errorf("with no linked holder: %v", err)
			}
			if len(c.banned) > 0 {
				t.Errorf("%d honest holders are banned", len(c.banned))
			}
		})
	}
}
