package repair

import "github.com/larchain/tracewell/internal/item"

// Stats is what repair knows at one moment. Counters run from the peer's start.
type Stats struct {
	// Shards counts those that belong on this peer, and Surplus those that it
	// still has although they now belong on nearer peers.
	Shards, Surplus int
	// Behind counts the shards of which this peer lacks items that others have.
	Behind int
	// FewestCopies is the least number of audited copies, this peer's included,
	// of any shard that belongs here. It is 0 if there is no such shard.
	FewestCopies int
	// Copies[n] counts those shards that have n such copies. The last takes all with more.
	Copies [item.Copies + 1]int
	// Partners counts the peers that are watched, and Failing those of them
	// whose last audit failed.
	Partners, Failing int
	// LostBlocks counts the blocks that no peer in reach has, and
	// LostLocatorShards the shards with too few locators, among the shards to
	// which this peer is the nearest. They are looked for every few minutes.
	LostBlocks, LostLocatorShards int
	// Retiring says that the peer is handing its shards over.
	Retiring bool

	// AuditsPassed and AuditsFailed count audits of other peers.
	AuditsPassed, AuditsFailed uint64
	// Listings counts the requests for a partner's keys.
	Listings uint64
	// ItemsPulled and BytesPulled count what was copied from other peers.
	ItemsPulled, BytesPulled uint64
	// ShardsDropped counts the shards given up to make room.
	ShardsDropped uint64
}
