# One machine joined two networks for good

**Found by** a tester, which is a model, on real processes.

**How it showed.** A machine left one network, and started a peer of another on the same port. The two tables merged, and the smaller network's clients got `unavailable` for every unknown hash.

**Cause.** The old neighbours went on pinging that address, and met the new peer there. A pong named no network, so each side took the other in. Another network's denials count as silence.

**Fix.** A pong has its network's mark. A peer with another mark leaves the table at once, and a copy of a table that is full of such peers is discarded.
The mark is at the start of the status, which earlier peers only compare with the last one, so they need no change.

**Cost.** 9 bytes in each pong. Earlier peers name no network and check none, so networks that still have some can merge as before. A peer with the wrong root file now finds no neighbours.

**Test.** `TestAMachineThatMovesToAnotherNetworkJoinsNoTables`, in `internal/overlay/membership`.
