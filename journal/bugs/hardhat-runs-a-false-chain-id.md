# A Hardhat fork can give a false CHAINID

**Found by** a tester, which is a model, trying the fixes on real processes. With a hardfork history for its new ID, a call at the fork's block gave that ID.

**Cause,** by reading. [The fix for caches](fork-reads-another-network.md) assumed that Hardhat runs nothing under the ID that it is told.

**No gateway can cure both.** By the source of Hardhat's engine, a cached reply's path has the gateway's host and port, the chain ID, and a hash of the request. The engine asks for that ID once, and also runs the remote blocks with it.
So two networks at one address either share a cache, or differ in `CHAINID`. The only other lever is `eth_blockNumber`, since the engine caches only deep blocks, but a false one would fail every fork above it.
The cure is a real chain ID for each network, which needs new rules.

**A second look,** at a newer engine's source, found the same: one `OnceCell` holds the ID for the cache's path, for the hardfork history and for `chain_id_at_block_number`.
A low `eth_blockNumber` after the first true one would not do either. The engine keeps the first for a block's time, and caches the fork's own block meanwhile. Nor does a request say which setting its sender has.

**It stayed open** for a release, since the old fault gave false state with no setting at all. [An ID for each network](one-chain-id-for-every-network.md) then ended it, and needed no new rules.
