# A review of slices

A model that had not written [slices](slices.md) or [their feed](the-feed-for-slices.md) read both, and tried to have a block counted wrongly.

## Found

- [The tally passed a backfill that had not ended](bugs/tally-passes-unfinished-slices.md). That is fixed.
- **Holders that die between two slices' ends.** Each slice vouches for its items as of its own end, and a block is stored as of the last slice's. If every holder of an item dies in between, the tally still counts the block.
  No bridge can know that without hearing from the others. The exact answer is a census, which `status --check` takes, so the manual sends the operator there. It is `lost-in-a-load` among the known issues.
- **Five liars' counts.** If all holders die, and five of the shard's 16 nearest peers claim whole copies, a bridge exits with 0. With a fifth lying, a fifth of all shards have five such peers. This is `lost-in-a-load` too.

| cure for the liars | why not |
| --- | --- |
| count only the shard's signers | After a restart there are none, and the whole range would be read again. Signers can lie too |
| audit each claim | Five reads for each shard: 52 GB for a restarted bridge of 16 shard bits (computed) |
| audit each peer once | A liar that keeps its own shards passes about half the time |
