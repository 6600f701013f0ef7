# The chain stopped at a blob fork after Amsterdam

**Found by** a tester (a model), on `a598475b`.

**How it showed.** At BPO3 the follower and the attesters said that the node had other forks, though all had one genesis file.

**Cause.** geth's `eth_config` goes on naming Amsterdam, with the fork ID of Amsterdam's time. Ours was worked out for the newest block's time.

**Fix.** Both IDs are for one time: the later of the node's fork and the one that geth would name under our file. The blob schedule must be the one in force, or the one that geth shows, which is the file's last.

**Cost.** None. geth does not show when BPO3 to BPO5 begin, so a file with the right schedule and a wrong time passes the check. The follower and the attesters then fail the first block whose blob fee changes its state.
geth shows such a schedule before its fork, so with a stale file the chain waits from when geth is given the new one.

**Tests.** `TestBlobForksAfterAmsterdam`, and all three forks in `test/ethereum/lifetime.test.mjs`.
