package bundle_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/bundle"
	"github.com/larchain/tracewell/internal/proof/item"
)

// listing returns the header of a block with n made-up transactions.
func listing(n int) (larchain.Header, []larchain.Hash) {
	hashes := make([]larchain.Hash, n)
	for i := range hashes {
		hashes[i] = sha256.Sum256(binary.AppendUvarint(nil, uint64(i)))
	}
	return larchain.Header{Rules: larchain.Rules, Number: 9, TxCount: n, TxRoot: larchain.ListRoot(hashes)}, hashes
}

func TestLocatorsGiveEveryPosition(t *testing.T) {
	for _, n := range []int{0, 1, 2, 3, 7, 8, 9, 127, 128, 129, larchain.MaxTransactions} {
		header, hashes := listing(n)
		at, locators := proven(header), bundle.Locators(header, hashes)
		if len(locators) != 1+n {
			t.Fatalf("%d transactions have %d locators", n, len(locators))
		}
		for i, l := range locators {
			hash, want := header.Hash(), bundle.Location{Block: 9, WholeBlock: true}
			if i > 0 {
				hash, want = hashes[i-1], bundle.Location{Block: 9, Index: i - 1}
			}
			check, err := bundle.Verifier{}.Open(item.LocatorKey(hash), at, l.Parts[0])
			if got, ok := bundle.Located(check); err != nil || !ok || got != want || l.Key.Name != hash || l.Block != 9 {
				t.Fatalf("locator %d of %d gives %+v, %v; want %+v", i, n, got, err, want)
			}
			wantInvalid(t, check.Feed(l.Parts[0]), "a second part")
		}
	}
}

func TestEveryChangedLocatorIsRefused(t *testing.T) {
	for _, n := range []int{1, 2, 5, 8} {
		header, hashes := listing(n)
		at := proven(header)
		for _, l := range bundle.Locators(header, hashes) {
			for how, part := range wrongParts(l.Parts[0]) {
				wantInvalid(t, verify(l.Key, at, []item.Part{part}), n, l.Key, how)
			}
		}
	}
}

// A path alone does not fix a position: leaf 4 of 5 has the shape of leaf 1 of 2.
func TestLocatorHasOneCountAndIndex(t *testing.T) {
	const countAt, indexAt = 1, 34
	header, hashes := listing(5)
	at := proven(header)
	for _, l := range bundle.Locators(header, hashes)[1:] {
		right := l.Parts[0].Data
		for count := range byte(40) {
			for index := range byte(40) {
				data := slices.Clone(right)
				if data[countAt], data[indexAt] = count, index; !bytes.Equal(data, right) {
					wantInvalid(t, verify(l.Key, at, []item.Part{{Data: data}}), index, "of", count)
				}
			}
		}
		huge := slices.Concat(right[:countAt], binary.AppendUvarint(nil, 1<<63), right[countAt+1:])
		wantInvalid(t, verify(l.Key, at, []item.Part{{Data: huge}}), "an enormous count")
	}
}

func TestInnerNodeIsNoTransaction(t *testing.T) {
	header, hashes := listing(4)
	data := bundle.Locators(header, hashes)[1].Parts[0].Data
	shorter := slices.Delete(slices.Clone(data), len(data)-64, len(data)-32)
	for _, count := range []byte{2, 4} {
		shorter[1] = count
		wantInvalid(t, verify(item.LocatorKey(larchain.ListRoot(hashes[:2])), proven(header), []item.Part{{Data: shorter}}), "count", count)
	}
}

func TestAnotherHashsLocatorIsRefused(t *testing.T) {
	var all []item.Item
	for _, b := range chain.Blocks {
		all = append(all, bundle.Locators(b.Header, b.TxHashes)...)
	}
	for _, other := range all {
		at := proven(chain.Blocks[other.Block].Header)
		wantInvalid(t, verify(item.LocatorKey([32]byte{1}), at, other.Parts), other.Key, "for an unknown hash")
		for _, l := range all {
			if l.Key != other.Key {
				wantInvalid(t, verify(l.Key, at, other.Parts), other.Key, "for", l.Key)
			}
			if l.Block != other.Block {
				wantInvalid(t, verify(l.Key, at, l.Parts), l.Key, "under block", other.Block)
			}
		}
	}
}

func FuzzLocator(f *testing.F) {
	locators, at := bundle.Locators(tour.Header, tour.TxHashes), proven(tour.Header)
	for i, l := range locators {
		f.Add(uint8(i), l.Parts[0].Data)
	}
	f.Fuzz(func(t *testing.T, n uint8, data []byte) {
		l := locators[int(n)%len(locators)]
		if err := verify(l.Key, at, []item.Part{{Data: data}}); !bytes.Equal(data, l.Parts[0].Data) {
			wantInvalid(t, err)
		} else if err != nil {
			t.Fatal(err)
		}
	})
}
