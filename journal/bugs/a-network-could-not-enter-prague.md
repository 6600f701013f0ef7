# A network could not follow its chain into Prague

**Found by** a tester (a model), on `a598475b`.

**How it showed.** A genesis file gained `pragueTime` and `depositContractAddress`. The follower refused to start with it. Without the address it ran until the first deposit, and then stopped for good.

**Cause.** The fork hash takes every field whose name does not end in `Block` or `Time` as in force from block 0. So did `terminalTotalDifficulty`, `ethash`, `daoForkSupport`, `petersburgBlock`, and the `eip170Block` that geth now asks for.

**Fix.** [The network keeps its first values](../settings-that-come-later.md) of those, in the root file. The follower validates blocks by the genesis file's.

**Cost.** The root file's `depositContractAddress` may not be the chain's. The follower needs the published root file as its `--root-out`.

**Tests.** `TestANetworkKeepsItsForkHashesWhileItsGenesisFileGainsSettings`, `TestANetworkThatAReleaseHadStoppedGoesOn`, and `test/ethereum/lifetime.test.mjs`.
