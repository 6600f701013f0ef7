package index

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/larchain/tracewell/internal/proof/item"
)

func TestEachPageAndTileIsNamedByItsKey(t *testing.T) {
	seen := map[item.Key]bool{}
	for block := range uint64(70_000) {
		for key := range KeysOf(block) {
			id, isPage := PageOfKey(key)
			if _, isTile := TileOfKey(key); isPage == isTile || isPage && id.Last() != block || seen[key] {
				t.Fatalf("block %d proves %v", block, key)
			}
			seen[key] = true
		}
		if uint64(len(seen)) != Tiles+PageCount(block+1) {
			t.Fatalf("%d blocks have %d pages and tiles", block+1, len(seen))
		}
	}
}

func TestALongChainsPagesFillTheShardsEvenly(t *testing.T) {
	const size = 1 << 21
	for _, sharding := range []item.Sharding{1, 4, 12} {
		for shard := range item.Shard(sharding.Count()) {
			count := PagesIn(sharding, shard, size)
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
