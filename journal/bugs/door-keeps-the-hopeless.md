# An overloaded gateway refused late

**Found by** a tester, which is a model, on real processes. At ten times what its core could do, a few refusals took 9 to 13 s.

**Cause,** by reading. A request waited at the budget's door until a quarter of its time was left, however long the queue was. Those requests filled all 1,024 connections, and later callers waited unseen to be accepted.

**Fix.** The door measures the pace of a queue that has lasted 2 s, and at once refuses whom it would not reach in time. Hosts still take turns.

**Test.** `TestThoseWhomASlowGateCannotReachAreRefusedAtOnce`, which failed without the fix. On one core that four busy loops shared, `gateway/late_refusals.py` gave:

| requests a second | before: refusals after 8 s, and the slowest | after |
| --- | --- | --- |
| 300 | 24, 8.2 s | 0, 7.6 s |
| 600 | 335 to 728, 9.3 to 11.5 s, in three runs | 1, 8.1 s |

No connection was closed unanswered, where 2 to 276 had been.

**Cost.** If a long stall ends, some were refused who would have been served after all.

**Left.** At 600 a second it can still be just late.
