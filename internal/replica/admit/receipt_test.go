package admit

import (
	"crypto/ed25519"
	"net/netip"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
)

// cutDown returns a whole receipt for some of its keys, as the release's partners saved them.
func cutDown(whole Receipt, keys []item.Key) Receipt {
	cut, level, known := whole, []hash(nil), map[int]bool{}
	cut.Keys = nil
	for i, key := range whole.Keys {
		if level = append(level, leafHash(key)); slices.Contains(keys, key) {
			cut.Keys, cut.places, known[i] = append(cut.Keys, key), append(cut.places, i), true
		}
	}
	for len(level) > 1 {
		above, knownAbove := []hash(nil), map[int]bool{}
		for i := 0; i < len(level); i += 2 {
			if knownAbove[i/2] = known[i] || known[i+1]; i+1 == len(level) {
				above = append(above, level[i])
				continue
			}
			if above = append(above, parentHash(level[i], level[i+1])); known[i] && !known[i+1] {
				cut.siblings = append(cut.siblings, level[i+1])
			} else if known[i+1] && !known[i] {
				cut.siblings = append(cut.siblings, level[i])
			}
		}
		level, known = above, knownAbove
	}
	return cut
}

func TestACutReceiptProvesItsKeysAndNoOthers(t *testing.T) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	signer := transport.PublicKey(key.Public().(ed25519.PublicKey))
	rapid.Check(t, func(t *rapid.T) {
		whole := Receipt{Holder: transport.Contact{ID: signer.ID(), Addr: netip.MustParseAddrPort("10.0.0.1:7")}, Signer: signer}
		whole.leaves = rapid.IntRange(1, 70).Draw(t, "leaves")
		for i := range whole.leaves {
			whole.Keys = append(whole.Keys, item.BundleKey(uint64(i)))
		}
		copy(whole.Signature[:], ed25519.Sign(key, whole.statement(1)))
		wanted := rapid.SliceOfNDistinct(rapid.SampledFrom(whole.Keys), 1, -1, rapid.ID).Draw(t, "wanted")
		encoded := cutDown(whole, wanted).Append(nil)
		cut := must(DecodeReceipt(encoded, Tree))
		if !whole.Valid(1) || !cut.Valid(1) || len(cut.Keys) != len(wanted) {
			t.Fatalf("%d keys were cut to %+v", len(wanted), cut)
		}
		encoded[rapid.IntRange(0, len(encoded)-1).Draw(t, "byte")] ^= 1 << rapid.IntRange(0, 7).Draw(t, "bit")
		if r, err := DecodeReceipt(encoded, Tree); err == nil && r.Valid(1) && !slices.Equal(r.Keys, cut.Keys) {
			t.Fatalf("a changed receipt proves %v", r.Keys)
		}
	})
}
