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
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/history/historytest"
	"github.com/larchain/tracewell/internal/proof/item"
)

// forkCheckWorld has four holders of block 0. The first few answer at once with a path of another history, and at their fork checks
// as atForkCheck says, which gets that history's signed proof and the true one. The others are honest, and late.
func forkCheckWorld(t *testing.T, suspects int, atForkCheck func(second, first []byte) []byte) (w *world, forkChecks *atomic.Int32) {
	w, forkChecks = newWorld(t, wan, 4, listItem(0, 200, someBlobs(2)...), listItem(1, 200, someBlobs(2)...)), new(atomic.Int32)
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
			forkChecks.Add(1)
			proof = atForkCheck(proof, prove(w.log, 0))
		}
		return bytes.Replace(honest, codec.AppendBytes(nil, prove(w.log, q.Known)), codec.AppendBytes(nil, proof), 1)
	}
	for _, p := range w.peers[:suspects] {
		p.behave(twist)
	}
	return w, forkChecks
}

func TestOnlyASignedSecondHistoryExcusesAPathThatMisses(t *testing.T) {
	after := func(wait time.Duration) func(second, _ []byte) []byte {
		return func(second, _ []byte) []byte {
			time.Sleep(wait)
			return second
		}
	}
	for name, c := range map[string]struct {
		atForkCheck func(second, first []byte) []byte
		cleared     bool
	}{
		"the second history":       {after(0), true},
		"the second history, late": {after(fetch.ForkCheckTime / 2), true},
		"silence":                  {after(2 * fetch.ForkCheckTime), false},
		"the first history":        {func(_, first []byte) []byte { return first }, false},
		"nothing":                  {func(_, _ []byte) []byte { return nil }, false},
		"a forged checkpoint": {func(second, _ []byte) []byte {
			second[len(second)-1]++
			return second
		}, false},
	} {
		for _, suspects := range []int{4, 1} {
			synctest.Test(t, func(t *testing.T) {
				w, forkChecks := forkCheckWorld(t, suspects, c.atForkCheck)
				client, start, alone := w.client(), time.Now(), suspects == len(w.peers)
				ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
				defer cancel()
				_, err := client.Get(ctx, fetch.Want{Key: item.BundleKey(0)})
				switch took := time.Since(start); {
				case alone && c.cleared && !errors.Is(err, history.ErrConflict), alone && !c.cleared && !errors.Is(err, item.ErrInvalid):
					t.Errorf("%s from all holders gives %v", name, err)
				case !alone && (took >= fetch.ForkCheckTime || err != nil && (!c.cleared || !errors.Is(err, history.ErrConflict))):
					t.Errorf("%s beside honest holders gives %v after %v", name, err, took)
				}
				client.Close()
				wantBans := map[netip.AddrPort]bool{}
				for _, p := range w.peers[:suspects] {
					if !c.cleared {
						wantBans[p.Addr] = true
					}
				}
				if heard := int(forkChecks.Load()); heard == 0 || heard > suspects || !maps.Equal(client.banned, wantBans) || client.askedBan > 0 {
					t.Errorf("%s from %d holders: %d hearings, the bans are %v, and %d calls followed them", name, suspects, heard, client.banned, client.askedBan)
				}
				time.Sleep(2 * fetch.ForkCheckTime) // for the handler that stalls
			})
		}
	}
}

// stall is a fork check at which nothing comes in time.
func stall(second, _ []byte) []byte {
	time.Sleep(2 * fetch.ForkCheckTime)
	return second
}

func getBlock0(t *testing.T, c *client) error {
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	_, err := c.Get(ctx, fetch.Want{Key: item.BundleKey(0)})
	return err
}

func TestAPeerIsAskedNothingElseDuringItsForkCheck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, forkChecks := forkCheckWorld(t, 1, stall)
		client := w.client()
		for range 4 {
			if err := getBlock0(t, client); err != nil {
				t.Error(err)
			}
		}
		if client.Close(); forkChecks.Load() != 1 || !client.Banned(w.peers[0].Contact) {
			t.Errorf("the liar has been read, and heard, %d times. The bans are %v", forkChecks.Load(), client.banned)
		}
		time.Sleep(2 * fetch.ForkCheckTime)
	})
}

// All four holders have the second history, and only the last to be heard answers at its fork check.
func TestSilenceAtAForkCheckBansNobodyOnceASecondHistoryIsProved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var silent atomic.Int32
		w, _ := forkCheckWorld(t, 4, func(second, first []byte) []byte {
			if silent.Add(1) < 4 {
				return stall(second, first)
			}
			return second
		})
		client := w.client()
		err := getBlock0(t, client)
		if client.Close(); !errors.Is(err, history.ErrConflict) || len(client.banned) > 0 {
			t.Errorf("the error is %v, and the bans are %v", err, client.banned)
		}
		time.Sleep(2 * fetch.ForkCheckTime)
	})
}

// All four holders have the second history. They show no proof at first, and later do.
func TestABanForSilenceAtAForkCheckIsNotForGood(t *testing.T) {
	const shunIsOver = 25 * time.Hour
	for name, c := range map[string]struct {
		atFirst func(second, first []byte) []byte
		lifted  bool
	}{
		"silence":           {stall, true},
		"the first history": {func(_, first []byte) []byte { return first }, false},
		"an empty proof":    {func(_, _ []byte) []byte { return nil }, false},
		"an endless proof":  {func(_, _ []byte) []byte { return make([]byte, 9<<10) }, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			var answers atomic.Bool
			w, _ := forkCheckWorld(t, 4, func(second, first []byte) []byte {
				if answers.Load() {
					return second
				}
				return c.atFirst(second, first)
			})
			client, next, newcomer := w.client(), w.client(), w.peers[3]
			for key := range byte(8) { // so many lies from its address that it is left for later
				client.Ban(t.Context(), transport.Contact{ID: 1, Addr: newcomer.Addr}, transport.PublicKey{key + 1}, item.ErrInvalid)
			}
			_ = getBlock0(t, client)
			if err := next.LoadBans(fetch.ThisRoot, client.SaveBans(fetch.ThisRoot)); err != nil {
				t.Fatal(err)
			}
			answers.Store(true)
			time.Sleep(shunIsOver)
			for _, p := range w.peers[:3] {
				if !client.Banned(p.Contact) || next.Banned(p.Contact) == c.lifted {
					t.Errorf("%s: a day later, banned is %v in that run, and %v in the next", name, client.Banned(p.Contact), next.Banned(p.Contact))
				}
			}
			if err := getBlock0(t, client); !errors.Is(err, history.ErrConflict) {
				t.Fatalf("%s: the fourth holder gives %v", name, err)
			}
			for _, p := range w.peers[:3] {
				if client.Banned(p.Contact) == c.lifted {
					t.Errorf("%s: after the proof of a second history, banned is %v", name, c.lifted)
				}
			}
		})
	}
}
