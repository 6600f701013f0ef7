# Two lying partners could have items counted as stored on their accomplices

**Found by** a reviewer, which was a model, by reading. [Referees](../referees.md) guarded only settling, and a builder that stopped before then left such items with no honest copy.

**Cause.** For storing, a builder took the deputy's word that a place was slow or had failed. Samples catch only a team that says so of most of a parcel.

**Fix.** A lot needs its inner core, and all of its places while under five of those have signed. If such a peer is excused, its referee is asked before the lot counts.
One that works is waited for if it was called slow, and offered the lot by the builder if it was called failed.

**What failed.** At first the builder offered the lot to slow peers too. Honest teams call many peers slow, so at 1,000 modelled machines it made 4,520 offers in place of 560.

**Test.** `TestNoItemOfACheatingTeamIsStoredOnAccomplicesAlone`, in `internal/bridge`.

**Cost.** In `TestABridgesWorkDoesNotGrowWithTheNetwork` and `TestTenTimesTheMachinesCostABridgeFewMoreOffers`, one run each:

| modelled machines | a bridge's blocks stored, s | its exit, s | its calls |
| --- | --- | --- | --- |
| 75 | 32 → 78 | 256 → 290 | 3,312 → 4,288 |
| 300 | 75 → 73 | 155 → 131 | 6,858 → 8,668 |
| 1,000 | 62 → 115 | 297 → 284 | 20,101 → 28,913 |

So a shared load counts as stored up to twice as late, or more, and ends at about the same time. A bridge with no partners pays nothing.

The first of those tests then failed 1 run of 26. It had one bound for all calls, and a run that waits long for stallers makes more for its table, before the fix too.
Those calls now have a bound by the second, and the others keep the room that they had in a usual run.

**It caused a new bug:** [one slow peer set the pace of partners](slow-peer-holds-up-partners.md).
