package serve

import (
	"context"
	"errors"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/larchain/chainindex"
	"github.com/larchain/tracewell/internal/overlay/pointer"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/index"
	"github.com/larchain/tracewell/internal/proof/item"
)

// A slowOracle takes a second to open a bundle, of which block n has n KB of data. Block 0 has a megabyte of code that packs to little.
type slowOracle struct{ opened atomic.Int32 }

const oracleLimit = 500_000

func (o *slowOracle) Answer(key item.Key, _ []byte, shelf item.Shelf) (item.Answer, error) {
	_, err := shelf.Open(key, oracleLimit, func(it item.Item) (any, error) {
		o.opened.Add(1)
		time.Sleep(time.Second)
		return it, nil
	})
	if errors.Is(err, item.ErrTooLarge) {
		err = nil
	}
	return item.Answer{}, err
}

func (o *slowOracle) server() *Server {
	return &Server{opener: newOpener(), cfg: Config{Oracle: o, View: ViewOf(func(key item.Key) (*item.Record, error) {
		part := item.PackedPart{Data: make([]byte, 1000*key.Block())}
		for key.Block() == 0 && len(part.Blobs) < 16 {
			part.Blobs = append(part.Blobs, item.NewBlob(make([]byte, item.MaxBlobSize)).Pack())
		}
		return &item.Record{Key: key, Parts: []item.PackedPart{part}}, nil
	})}}
}

func isBusy(s *Server, from netip.AddrPort, block uint64) bool {
	body := wire.Read{Key: item.BundleKey(block), To: 1, Question: []byte{1}}.Encode()
	return s.Serve(context.Background(), transport.Request{From: from, Body: body}).Body[0] == byte(wire.StatusBusy)
}

// askAtOnce returns how many of one host's questions about some blocks are told "busy".
func askAtOnce(s *Server, blocks ...uint64) int {
	var busy atomic.Int32
	var askers sync.WaitGroup
	for _, block := range blocks {
		askers.Go(func() {
			if isBusy(s, netip.MustParseAddrPort("10.9.9.9:9"), block) {
				busy.Add(1)
			}
		})
	}
	askers.Wait()
	return int(busy.Load())
}

func TestAskersShareAReplayAndFewAreKept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var o slowOracle
		s, began := o.server(), time.Now()
		askAtOnce(s, 400, 400, 401, 400, 401)
		if askAtOnce(s, 400); o.opened.Load() != 2 || time.Since(began) != 2*time.Second {
			t.Errorf("two blocks took %d replays and %v, want two, one after the other", o.opened.Load(), time.Since(began))
		}
		askAtOnce(s, 402)
		if askAtOnce(s, 400); o.opened.Load() != 3 {
			t.Error("the block that was used last was not kept")
		}
		if askAtOnce(s, 401); o.opened.Load() != 4 {
			t.Error("over a megabyte of blocks was kept")
		}
	})
}

func TestQuestionsAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var o slowOracle
		s := o.server()
		if askAtOnce(s, 0, 501); o.opened.Load() > 0 {
			t.Error("a block past the limit was replayed")
		}
		blocks := make([]uint64, maxOpening)
		for i := range blocks {
			blocks[i] = uint64(i + 1)
		}
		var flood sync.WaitGroup
		defer flood.Wait()
		flood.Go(func() {
			if busy := askAtOnce(s, blocks...); busy != maxOpening/2 {
				t.Errorf("one host was told busy %d times, want %d", busy, maxOpening/2)
			}
		})
		if synctest.Wait(); isBusy(s, netip.MustParseAddrPort("10.1.2.3:4"), 99) {
			t.Error("another host was told busy")
		}
	})
}

func TestRowsAndLongPagesTakeTurns(t *testing.T) {
	const askers = 64
	column := index.Column{Mask: 3}
	for _, c := range []struct {
		chainindex.Question
		pageSize, answered int
	}{
		{chainindex.RowsQuestion(column), 1000, maxOpening / 2},
		{chainindex.HintQuestion(column), 1 << 20, maxOpening / 2},
		{chainindex.HintQuestion(column), 1000, askers},
	} {
		synctest.Test(t, func(t *testing.T) {
			page := &item.Record{Parts: []item.PackedPart{{Data: make([]byte, c.pageSize)}}}
			s := &Server{opener: newOpener(), cfg: Config{Oracle: chainindex.Verifier{}, View: ViewOf(func(item.Key) (*item.Record, error) {
				time.Sleep(time.Millisecond)
				return page, nil
			})}}
			s.cfg.Keeper, s.cfg.Load = new(pointer.Keeper), func() (int, time.Duration) { return 0, 0 } // to say that it has no rows
			var answered atomic.Int32
			var all sync.WaitGroup
			for range askers {
				all.Go(func() {
					body := wire.Read{Key: c.Key(), To: 1, Question: c.Append(nil)}.Encode()
					if s.Serve(t.Context(), transport.Request{From: netip.MustParseAddrPort("10.9.9.9:9"), Body: body}).Body[0] != byte(wire.StatusBusy) {
						answered.Add(1)
					}
				})
			}
			if all.Wait(); int(answered.Load()) != c.answered {
				t.Errorf("%T of pages of %d bytes: %d were answered, want %d", c.Question, c.pageSize, answered.Load(), c.answered)
			}
		})
	}
}
