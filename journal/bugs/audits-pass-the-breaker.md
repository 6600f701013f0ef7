# Audits kept a shared line full for good

**Found by** CI: `TestSimulate/bottleneck` refused 6 traces at its sweep. With `-repeatable`, seeds 3, 5, 7 and 8 of the first 14 did the same, and seed 7 left an item with 3 copies.

**Cause.** [Audits were made to look like clients' reads](serves-only-auditors.md) by giving them the clients' class. But one field said both what the peer is told and how the caller
ranks the call, and [the breaker](../one-bottleneck.md) never holds a client's read. After a death every peer audits its new partners. Those audits filled the line's queue, ran out of time, and were made again.
Honest holders failed them, so their shards were offered to further peers, who had to be audited too. Meanwhile the breakers held the pulls, which would have ended it, at their floor.

A count of every call by type showed it. Of the 14 MB that the line carried in 10 s, audits had 7 or 8 and whole pulls about 1. The queue was still full seven minutes later.

**Fix.** An audit is of class 3 to its own endpoint, and `Ask.Disguised` changes only what the peer is told.

| `small/bottleneck` | seeds | failed | requests refused, of 256 | s until all copies are back |
| --- | --- | --- | --- | --- |
| before audits were disguised | 7 | 0 | 26 to 32 | 23 to 70 |
| with the bug | 14 | 4 | 44 to 101 | 59 to over 300 |
| fixed | 14 | 0 | 24 to 34 | 26 to 137 |

**Cost.** An auditor whose breaker has tripped asks for a small first window, by which a liar could tell it from most clients. Its address gives it away already.

**Test.** `TestAuditsGiveWayOnASharedLine`, in `internal/replica/audit`. Without the fix 82 to 100% of its pings meet a full queue, and with it 2 to 12%, in 60 runs.
