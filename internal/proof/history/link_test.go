package history_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/history/historytest"
)

// unlinked returns what a pin makes of a block's proof from an older history.
func unlinked(t testing.TB, pin history.Anchor, from *history.Builder, block uint64) *history.Unlinked {
	t.Helper()
	p, err := pin.VerifyPortable(historytest.Header(from, block).Portable())
	short, ok := errors.AsType[*history.Unlinked](err)
	if !ok || p.Hash() != [32]byte{} {
		t.Fatalf("block %d of %d, under a pin of %d: %v", block, from.Size(), pin.Size(), err)
	}
	return short
}

// keeperOf returns a log that has every epoch.
func keeperOf(b *history.Builder) *history.Log {
	log := logOf(b)
	for index := range b.Size() / epoch {
		must(0, log.Fill(context.Background(), b, index))
	}
	return log
}

// The same attesters signed both histories, and the shorter meets none of the pin's peaks.
func TestNoBlockOfAShorterHistoryPassesBelowThePin(t *testing.T) {
	const block = 3
	pin, other := anchorAt(600), fork(block, 100)
	for _, newest := range []history.Anchor{pin, anchorAt(5000)} {
		p, _, err := ask(logOf(other), block, historytest.Header(other, block).Stub(), pin, newest)
		if wantErr(t, "a holder's proof", err, history.ErrBehind); p.Hash() != [32]byte{} {
			t.Errorf("block %d of another history is verified", p.Number())
		}
	}
	short := unlinked(t, pin, other, block)
	_, err := short.VerifyLink(must(keeperOf(chain(600)).ProveLink(short.Gap())))
	wantErr(t, "the true link", err, history.ErrConflict)
	_, err = short.VerifyLink(must(keeperOf(fork(block, 600)).ProveLink(short.Gap())))
	wantErr(t, "the fork's link", err, history.ErrInvalid)
	_, err = short.Match(historytest.Header(chain(600), block))
	wantErr(t, "the true header", err, history.ErrConflict)
}

func TestEveryByteOfALinkCounts(t *testing.T) {
	pin, keeper := anchorAt(4700), keeperOf(chain(5000))
	for _, c := range [][2]uint64{{0, 1}, {3, 100}, {3, 600}, {599, 600}, {4610, 4612}} {
		short := unlinked(t, pin, chain(c[1]), c[0])
		link := must(keeper.ProveLink(short.Gap()))
		if p, err := short.VerifyLink(link); err != nil || p.Hash() != header(c[0]) {
			t.Fatalf("%v: %v", c, err)
		}
		for i, bad := range mutations(link) {
			_, err := short.VerifyLink(bad)
			wantErr(t, fmt.Sprint(c, ", mutation ", i), err, history.ErrInvalid)
		}
	}
}

func TestAnyPeerLinksABlockWhoseEpochHadClosed(t *testing.T) {
	pin, newcomer := anchorAt(5000), logOf(chain(9000))
	short := unlinked(t, pin, chain(600), 3)
	must(short.VerifyLink(must(newcomer.ProveLink(short.Gap()))))
	_, err := newcomer.ProveLink(unlinked(t, pin, chain(600), 590).Gap())
	wantErr(t, "a block of an epoch that it never saw", err, history.ErrBehind)
}

func TestANewLogFetchesTheLinkFromItsPin(t *testing.T) {
	b := chain(9000)
	log := historytest.NewLog(chain(600).Root(8), b)
	if !slices.Equal(log.Missing(), []uint64{1}) {
		t.Fatalf("it misses epochs %v", log.Missing())
	}
	must(0, log.Fill(t.Context(), b, 1))
	short := unlinked(t, anchorAt(9000), chain(600), 590)
	must(short.VerifyLink(must(log.ProveLink(short.Gap()))))
}

func FuzzLink(f *testing.F) {
	keeper, short := keeperOf(chain(1600)), unlinked(f, anchorAt(1500), fork(3, 100), 3)
	f.Add(uint64(3), 6, uint64(1500), must(keeper.ProveLink(short.Gap())))
	f.Fuzz(func(t *testing.T, block uint64, height int, pin uint64, link []byte) {
		_, _ = keeper.ProveLink(history.Gap{Block: block, Height: height, Pin: pin})
		if _, err := short.VerifyLink(link); err == nil {
			t.Fatal("linked a fork to the pin")
		}
	})
}

func TestAPinIsRenewedOnlyByItsOwnHistory(t *testing.T) {
	for _, size := range []uint64{1, epoch, 600} {
		root := chain(size).Root(8)
		for _, newer := range []uint64{size, size + 1, 9000} {
			if next := must(root.Renew(t.Context(), chain(newer))); string(next.Marshal()) != string(chain(newer).Root(8).Marshal()) {
				t.Errorf("a pin of %d, renewed at %d, is not that one's", size, newer)
			}
			_, err := root.Renew(t.Context(), fork(size-1, newer))
			wantErr(t, fmt.Sprintf("a fork of %d from a pin of %d", newer, size), err, history.ErrConflict)
		}
	}
}

func TestANeighbourLinksOnlyItsOwnHistory(t *testing.T) {
	const size = 70
	pin := anchorAt(size)
	for old := uint64(1); old < 64; old++ {
		for _, block := range []uint64{0, old / 2, old - 1} {
			short := unlinked(t, pin, chain(old), block)
			if n := short.Neighbour(); n < old || n >= size {
				t.Fatalf("block %d of %d has the neighbour %d", block, old, n)
			}
			neighbour := historytest.Header(chain(size), short.Neighbour())
			if p, err := short.Join(neighbour); err != nil || p.Hash() != header(block) {
				t.Fatalf("block %d of %d: %v", block, old, err)
			}
			_, err := unlinked(t, pin, fork(block, old), block).Join(neighbour)
			wantErr(t, "a fork", err, history.ErrConflict)
			_, err = short.Join(historytest.Header(chain(size), size-1))
			wantErr(t, "another block", err, history.ErrInvalid)
		}
	}
}

func TestAnEpochsHashesLinkItsBlocksOnlyToTheirOwnPin(t *testing.T) {
	epochOf := func(b *history.Builder, block uint64) (history.Proven, [][32]byte) {
		first := block / epoch * epoch
		return historytest.Header(b, first+epoch-1), must(b.HeaderHashes(t.Context(), first, epoch))
	}
	for _, c := range []struct{ block, size, pin uint64 }{{0, 1, 5000}, {3, 100, 4700}, {3, 100, 300}, {599, 600, 4700}, {4610, 4612, 4700}} {
		short := unlinked(t, anchorAt(c.pin), chain(c.size), c.block)
		if p, err := short.Across(epochOf(chain(5200), c.block)); err != nil || p.Hash() != header(c.block) {
			t.Errorf("%+v: %v", c, err)
		}
		_, err := short.Across(epochOf(fork(c.size, 5200), c.block))
		wantErr(t, "a fork's epoch", err, history.ErrInvalid)
		_, err = short.Across(epochOf(chain(6000), c.block+epoch))
		wantErr(t, "the next epoch", err, history.ErrInvalid)
	}
	_, err := unlinked(t, anchorAt(600), fork(3, 100), 3).Across(epochOf(chain(600), 3))
	wantErr(t, "a fork's block", err, history.ErrConflict)
}
