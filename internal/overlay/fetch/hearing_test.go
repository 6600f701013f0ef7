package fetch_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"maps"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/history/historytest"
	"github.com/larchain/tracewell/internal/proof/item"
)

// hearingWorld has four holders of block 0. The first few answer at once with a path of another history, and at their hearings
// as atHearing says, which gets that history's signed proof and the true one. The others are honest, and late.
func hearingWorld(t *testing.T, suspects int, atHearing func(second, first []byte) []byte) (w *world, hearings *atomic.Int32) {
	w, hearings = newWorld(t, wan, 4, listItem(0, 200, someBlobs(2)...), listItem(1, 200, someBlobs(2)...)), new(atomic.Int32)
	fork := historytest.NewBuilder(sha256.Sum256(w.items[0].Parts[0].Data), [32]byte{1})
	second := historytest.NewLog(fork.Root(8), fork)
	prove := func(log *history.Log, known uint64) []byte {
		header, _ := log.Header(0)
		proof, _ := log.Prove(0, header.Stub(), known)
		return proof
	}
	for _, p := range w.place(0, w.peers)[suspects:] {
		p.behave(late(300 * time.Millisecond))
	}
	twist := func(_ context.Context, q wire.Read, honest []byte) []byte {
		proof := prove(second, q.Known)
		if q.Known == 0 {
			hearings.Add(1)
			proof = atHearing(proof, prove(w.log, 0))
		}
		return bytes.Replace(honest, codec.AppendBytes(nil, prove(w.log, q.Known)), codec.AppendBytes(nil, proof), 1)
	}
	for _, p := range w.peers[:suspects] {
		p.behave(twist)
	}
	return w, hearings
}

func TestOnlyASignedSecondHistoryExcusesAPathThatMisses(t *testing.T) {
	after := func(wait time.Duration) func(second, _ []byte) []byte {
		return func(second, _ []byte) []byte {
			time.Sleep(wait)
			return second
		}
	}
	for name, c := range map[string]struct {
		atHearing func(second, first []byte) []byte
		cleared   bool
	}{
		"the second history":       {after(0), true},
		"the second history, late": {after(fetch.HearingTime / 2), true},
		"silence":                  {after(2 * fetch.HearingTime), false},
		"the first history":        {func(_, first []byte) []byte { return first }, false},
		"nothing":                  {func(_, _ []byte) []byte { return nil }, false},
		"a forged checkpoint": {func(second, _ []byte) []byte {
			second[len(second)-1]++
			return second
		}, false},
	} {
		for _, suspects := range []int{4, 1} {
			synctest.Test(t, func(t *testing.T) {
				w, hearings := hearingWorld(t, suspects, c.atHearing)
				client, start, alone := w.client(), time.Now(), suspects == len(w.peers)
				ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
				defer cancel()
				_, err := client.Get(ctx, fetch.Want{Key: item.BundleKey(0)})
				switch took := time.Since(start); {
				case alone && c.cleared && !errors.Is(err, history.ErrConflict), alone && !c.cleared && !errors.Is(err, item.ErrInvalid):
					t.Errorf("%s from all holders gives %v", name, err)
				case !alone && (took >= fetch.HearingTime || err != nil && (!c.cleared || !errors.Is(err, history.ErrConflict))):
					t.Errorf("%s beside honest holders gives %v after %v", name, err, took)
				}
				client.Close()
				wantBans := map[netip.AddrPort]bool{}
				for _, p := range w.peers[:suspects] {
					if !c.cleared {
						wantBans[p.Addr] = true
					}
				}
				if heard := int(hearings.Load()); heard == 0 || heard > suspects || !maps.Equal(client.banned, wantBans) || client.askedBan > 0 {
					t.Errorf("%s from %d holders: %d hearings, the bans are %v, and %d calls followed them", name, suspects, heard, client.banned, client.askedBan)
				}
				time.Sleep(2 * fetch.HearingTime) // for the handler that stalls
			})
		}
	}
}
