# Repair never copied the pages of a large table

**Found by** a tester, which is a model, on real processes.

**How it showed.** With one shard bit, block 65,535 has over 4,200 pages in each shard. After seven holders had died they kept one copy, and every new peer took their honest holder for failing.

**Cause.** A listing never splits a block, and one of over 4,097 entries was malformed. That is the most locators of a block. The same number bounded a pull's skip, and the reply that shows items before a drop.

**Fix.** All three bounds go by the kind and the sharding: for pages, a shard's share of one table of each level.

**Test.** `TestThePagesOfALargeTableAreListedPulledAndShown`.

**Cost.** None with 7 shard bits or more, unless shards are grouped. With one bit, a peer may send a listing of pages of up to 6.5 MB.
A true one has 3 MB at block 2,097,151, and must come within a sync's turn of 30 s. That size was not run.
