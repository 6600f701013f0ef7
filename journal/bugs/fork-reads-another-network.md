# A fork of one network gave the state of another

**Found by** a tester, which is a model.

**How it showed.** Two devnets paid 111 and 222 to one address, in blocks of the same number. After a fork of the first, anvil, forge and Hardhat all gave 111 for the second.

**Cause.** They cache state on disk by chain ID and block number, and every Larchain has one chain ID. Foundry also compares the block's environment, which was the same too. Hardhat adds the gateway's address.

**Fix.** A block's `difficulty` is the start of its hash. Hardhat's engine names itself in `User-Agent`, and is told a chain ID that follows from the network. Both hold for networks that exist already.

| option | why not |
| --- | --- |
| a chain ID for each new network | `CHAINID` gives it, and contracts of block 0 keep it. So it needs new rules and headers, and changes every block hash of a seed. Existing networks would still pass for each other |
| such an ID only in JSON-RPC, for all callers | Foundry would run `CHAINID` with it, and so replay some transactions wrongly |
| the hash in `mixHash` | the same, for `PREVRANDAO` |

**Test.** `TestTwoNetworksDifferInWhatForkingToolsCacheBy`.

**Cost.** A Hardhat setting for the chain 4997458 no longer applies to a fork. A proxy that replaces `User-Agent` undoes the fix for Hardhat. Other tools that cache by chain ID alone are not helped.
