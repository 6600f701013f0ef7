# Recruits held up a rescue in a backfill

**Found by** the outside check's `rescue` drill, and by the planners' simulation on new seeds. [Their record](../rescue-on-new-seeds.md#in-a-backfill) has the runs.

**How it showed.** In 5 runs of 30 a last copy took over 45 s to become five, and once over 120 s. In the simulation, seven recruits that copied nothing made 3 seeds of 160 late.

**Causes.**

- A peer that said it was filling was excused four slow audits, though it had never passed one. Four such liars made a shard look like five copies for over a minute.
- A peer in a backfill counts the deaths around a shard, but only of those whose summaries it has had. A recruit meets the holders when they are dead. So it saw no deaths, left the shard to the bridge, and gave way to idle recruits.
- After four idle recruits, the next four got twice the time.

**Fix.** Filling excuses no peer that has yet to pass, once a shard that is not left to a bridge needs it. A nudged peer counts every silent host. The time doubles after eight.

**Cost.** Where two hosts around a shard fall silent in an overloaded backfill, a slow honest newcomer gets a strike, and another peer may make a needless copy. That was not measured on a large load.

**Left.** A peer that has never passed, and answers every audit with "busy", is still excused for about 40 s. An auditor's own lack of memory looks the same.

**Tests.** `TestFillingRecruitsThatServeNothingDoNotHoldUpARescue` in `internal/replica/repair/sim` failed on 40 seeds of 40, and passes on 160 with 17 s to spare.
`TestRecruitsThatCopyNothingDoNotHoldUpARescue` now has seeds 20, 91 and 152, and passes on 240. The drills `rescue` and `signers` keep no mirrors, which they used to count as copies.
