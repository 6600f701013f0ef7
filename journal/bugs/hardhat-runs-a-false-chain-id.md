# A Hardhat fork can give a false CHAINID

**Found by** a tester, which is a model, trying the fixes on real processes. With a hardfork history for its new ID, a call at the fork's block gave that ID.

**Cause,** by reading. [The fix for caches](fork-reads-another-network.md) assumed that Hardhat runs nothing under the ID that it is told.

**It is open.** That fix stays, since the old fault gave false state with no setting at all. The script is `attesters/hardhat_runs_a_false_chain_id.py`.
