package bridge

import (
	"encoding/binary"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/proof/item"
)

func TestSlicesDivideTheShardsEvenlyAndTheirNamesAgree(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sharding := item.Sharding(rapid.IntRange(1, 24).Draw(t, "bits"))
		count := rapid.IntRange(1, int(min(sharding.Count(), 2000))).Draw(t, "count")
		next := uint64(0)
		for i := range count {
			s := Slice{i, count}
			names := s.names(sharding)
			if shards := (uint64(names.Last) + 1 - next) >> (32 - sharding); uint64(names.First) != next || shards-uint64(sharding.Count())/uint64(count) > 1 {
				t.Fatalf("slice %v has %+v", s, names)
			}
			for _, prefix := range []uint32{names.First - 1, names.First, names.Last, names.Last + 1} {
				var name [32]byte
				if binary.BigEndian.PutUint32(name[:], prefix); s.Has(sharding, item.LocatorKey(name)) != names.Has(name) {
					t.Fatalf("slice %v and its names differ on %x", s, prefix)
				}
			}
			next = uint64(names.Last) + 1
		}
		if next != 1<<32 {
			t.Fatalf("the names end at %x", next)
		}
	})
}

// Each block has one locator in every slice. Slices cut their runs anywhere, skip some, lose locators, and are run several times.
func TestATallyCallsNoBlockStoredThatLacksAnything(t *testing.T) {
	const step, blocks = 512, 16 * 512
	rapid.Check(t, func(t *rapid.T) {
		count, faulty := rapid.IntRange(2, 4).Draw(t, "slices"), rapid.Bool().Draw(t, "faulty")
		var all []Progress
		whole := blockset.Of(blockset.Range{To: blocks})
		sound := whole
		for i := range count {
			var has blockset.Set
			for range rapid.IntRange(1, 2).Draw(t, "lives") {
				p := Progress{Slice: Slice{i, count}, Final: rapid.Uint64Range(blocks, 2*blocks).Draw(t, "final")}
				for from := uint64(0); from < blocks; {
					r := Run{Blocks: blockset.Range{From: from, To: min(from+step*rapid.Uint64Range(1, 3).Draw(t, "length"), from/joinedRun*joinedRun+joinedRun)}}
					from, r.Locators = r.Blocks.To, r.Blocks.Len()
					for block := r.Blocks.From; block < r.Blocks.To; block++ {
						if int(block)%count == i {
							r.Bundles, r.CalledFor = r.Bundles+1, r.CalledFor+uint64(count)
						}
					}
					switch fault := rapid.IntRange(0, 9).Draw(t, "fault"); {
					case faulty && fault == 0:
						continue
					case faulty && fault == 1:
						r.Locators--
					default:
						has.Add(r.Blocks)
					}
					p.place(r)
				}
				p.joinRuns()
				text, _ := p.Encode()
				read, err := ParseProgress(text)
				if err != nil || !slices.Equal(read.Runs, p.Runs) {
					t.Fatalf("%s reads as %+v: %v", text, read, err)
				}
				all = append(all, read)
			}
			sound = sound.Minus(whole.Minus(has))
		}
		if tally, err := AddUp(all); err != nil || !sound.Covers(tally.Placed) || !faulty && (!slices.Equal(tally.Placed, whole) || tally.Bundles != blocks) {
			t.Fatalf("blocks %v are sound, and the tally is %+v: %v", sound, tally, err)
		}
	})
}
