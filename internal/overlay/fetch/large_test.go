package fetch_test

import (
	"bytes"
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
)

func TestAReadOfMegabytesNeedsThePeersTurn(t *testing.T) {
	code := make([]item.Blob, 60)
	for i := range code {
		code[i] = item.NewBlob(append(make([]byte, 60<<10), byte(i)))
	}
	for name, c := range map[string]struct {
		it   item.Item
		busy error
	}{
		"usual":      {listItem(0, 100, code[:3]...), nil},
		"much code":  {listItem(0, 100, code...), transport.ErrBusy},
		"long parts": {listItem(0, 1<<20, code[:3]...), transport.ErrBusy},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t, netsim.LAN(), 8, c.it)
				holder, other := w.place(0, w.peers)[0], fetch.Turn{Of: fetch.NewLarge()}
				f := fetch.New(fetch.Config{Root: w.root, Endpoint: w.client().ep, Verifier: listVerifier{}, Large: other.Of})
				defer f.Close()
				other.Try()
				if _, err := f.From(t.Context(), holder.Contact, fetch.Want{Key: c.it.Key}); !errors.Is(err, c.busy) {
					t.Errorf("in another's turn: %v", err)
				}
				other.End()
				if got, err := f.From(t.Context(), holder.Contact, fetch.Want{Key: c.it.Key}); err != nil || len(got.Parts) != len(c.it.Parts) {
					t.Errorf("after it: %d parts, %v", len(got.Parts), err)
				}
				if !other.Try() {
					t.Error("the read has kept the turn")
				}
			})
		})
	}
}

func TestARescueEndsTheReadThatHasTheTurnAndKeepsOthersOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		large := fetch.NewLarge()
		ctx, yield := context.WithCancelCause(t.Context())
		audit, rescue, mirror := fetch.Turn{Of: large, Yield: yield}, fetch.Turn{Of: large}, fetch.Turn{Of: large}
		audit.Try()
		if rescue.Seize(); !errors.Is(context.Cause(ctx), fetch.ErrNoTurn) {
			t.Errorf("the audit goes on: %v", context.Cause(ctx))
		}
		audit.End()
		began := time.Now()
		time.AfterFunc(time.Minute, rescue.End)
		if err := mirror.Await(t.Context()); err != nil || time.Since(began) != time.Minute {
			t.Errorf("the mirror's pull began after %v: %v", time.Since(began), err)
		}
	})
}

func TestAPeerUnpacksNoMoreForItsCacheThanThatHolds(t *testing.T) {
	for blobs, want := range map[int]wire.Status{20: wire.StatusOffer, 200: wire.StatusNotHere} {
		it := zerosItem(blobs)
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, netsim.LAN(), 9, it)
			holder := w.place(0, w.peers[1:])[0]
			reply, err := holder.ep.Do(t.Context(), w.peers[0].Contact, transport.Ask{Body: wire.Keep{Key: it.Key, Parts: 2}.Encode(), Expect: 400})
			if err != nil || !bytes.Equal(reply.Body, []byte{byte(want)}) {
				t.Errorf("for %d blobs it says %v: %v", blobs, reply.Body, err)
			}
		})
	}
}
