package index

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/larchain/tracewell/internal/proof/item"
)

func TestEachPageAndTileIsDueInTheShardOfItsKey(t *testing.T) {
	for _, sharding := range []item.Sharding{1, 3, 8, 16} {
		for _, size := range []uint64{0, 1, 63, 64, 3000, 70_000} {
			seen, tiles := map[PageID]bool{}, 0
			for shard := range item.Shard(sharding.Count()) {
				for id := range PagesIn(sharding, shard, size) {
					if back, ok := PageOfKey(id.Key()); !ok || back != id || seen[id] || id.Last() >= size || sharding.Of(id.Key()) != shard {
						t.Fatalf("%d bits, %d blocks: shard %d lists %v", sharding, size, shard, id)
					}
					seen[id] = true
				}
				for tile := range TilesIn(sharding, shard) {
					if back, ok := TileOfKey(tile.Key()); !ok || back != tile || sharding.Of(tile.Key()) != shard {
						t.Fatalf("%d bits: shard %d lists tile %d", sharding, shard, tile)
					}
					tiles++
				}
			}
			if uint64(len(seen)) != PageCount(size) || tiles != Tiles {
				t.Errorf("%d bits, %d blocks: %d pages of %d, and %d tiles", sharding, size, len(seen), PageCount(size), tiles)
			}
		}
	}
}

func TestALongChainsPagesFillTheShardsEvenly(t *testing.T) {
	const size = 1 << 21
	for _, sharding := range []item.Sharding{1, 4, 12} {
		for shard := range item.Shard(sharding.Count()) {
			count := uint64(0)
			for range PagesIn(sharding, shard, size) {
				count++
			}
			if want := PageCount(size) >> sharding; count != want {
				t.Fatalf("%d bits: shard %d has %d pages, not %d", sharding, shard, count, want)
			}
		}
	}
}

func TestOtherKeysNameNoPageOrTile(t *testing.T) {
	for _, key := range []item.Key{PageID{Table{2, 77}, 9}.Key(), Tile(5).Key()} {
		for _, i := range []int{3, 4, 5, 13, 17, 31} {
			changed := key
			changed.Name[i] ^= 0x81
			_, page := PageOfKey(changed)
			if _, tile := TileOfKey(changed); page || tile {
				t.Errorf("a key of kind %d may have byte %d changed", key.Kind, i)
			}
		}
	}
}

func TestCoverHasEachBlockOnceAndAColumnLiesInOneShard(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 3000 {
		size := 1 + random.Uint64N(1<<random.IntN(28))
		last := size - 1 - random.Uint64N(size)>>random.IntN(28)
		first := last - random.Uint64N(last+1)>>random.IntN(28)
		tables := Cover(first, last, size)
		end := tables[len(tables)-1]
		if tables[0].First() > first || tables[0].Last() < first || end.First() > last || end.Last() < last || end.Last() >= size {
			t.Fatalf("Cover(%d, %d, %d) = %v", first, last, size, tables)
		}
		for i := 1; i < len(tables); i++ {
			if tables[i].First() != tables[i-1].Last()+1 {
				t.Fatalf("Cover(%d, %d, %d) has a gap: %v", first, last, size, tables)
			}
		}
		var grouped []Table
		for _, c := range Columns(tables, Term(random.Uint64())) {
			shards := map[item.Shard]bool{}
			for table := range c.Tables() {
				grouped, shards[item.Sharding(24).Of(c.Page(table).Key())] = append(grouped, table), true
			}
			if len(shards) != 1 {
				t.Fatalf("%+v lies in %d shards", c, len(shards))
			}
		}
		if slices.SortFunc(grouped, func(a, b Table) int { return int(a.First()) - int(b.First()) }); !slices.Equal(grouped, tables) {
			t.Fatalf("the columns of %v have %v", tables, grouped)
		}
		if columns := Columns(Prefix(size), 0); size <= 1<<26 && len(columns) > Levels {
			t.Fatalf("%d blocks take %d columns", size, len(columns))
		}
	}
}
