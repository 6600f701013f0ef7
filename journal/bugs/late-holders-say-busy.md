# Holders that were only late turned every client away

**Found by** [a tenth of the full test](../the-new-load-on-many-machines.md#refusals-after-the-partition), which refused 59 stored transactions in the 35 s after a partition had healed.

**How it showed.** Most of those requests had made about 620 calls to 150 peers, and their own machines were only about 30 ms late. Sorted by key, the refused bundles lay in 4 of the 128 neighbourhoods of the key space,
where other clients' requests were slow at the same time. In the worst two, over half of the honest holders had been cut off. So all the holders of a shard were busy with its repair at once.

A simulation of the same cut refused nothing, since computing takes no time there. 64 real peers on one core, with 40% cut off for 30 s, refused 100 requests of 1,755 in the same way. Each call of those was then logged.

**Cause.** A peer said "busy" to any client whose request had waited 250 ms, even when no other client was waiting, and to any read once its link had 0.4 s of queue. Both rules assume that another holder is sooner, but a shard's holders share its repair.
The client asked them again and again, and meanwhile asked each of the 128 peers beyond the region four times. The large run kept no log of calls, so there the cause is inferred from the likeness.

**Fix.**

- The wait for a processor counts only while clients' requests come at over 100 a second.
- A read that has been told "busy" goes again in a lower class, where it waits behind other clients and is not turned away. A client that takes the whole network for overloaded does not do so.
- The peers beyond the region are asked once, and only after the owners have had 2 s.

Repair was changed at the same time, to copy little for a short partition.

| 64 real peers on one core, one run each | blocks | refused in all | outside the partition |
| --- | --- | --- | --- |
| before | 2,400 | 100 | 5.0% |
| the first fix, and the peers beyond asked once | 2,400 | 147 | 11.4% |
| repair's change, and no fix | 1,200 | 38 | 1 |
| and the first two fixes, with a full link still refusing | 1,200 | 35 | 0 |
| before | 1,200 | 38 | 0 |
| every fix, with later changes to repair, the transport and pushes | 1,200 | 14 | 0 |

The first fix alone made this rig worse: 8 refusals in place of 34 from the fifth second of the cut to the 25th, and many more later. My guess is that peers then served the disguised audits which they had been shedding.
With 1,200 blocks the old code refuses nothing outside the partition either, so those rows do not show the cure, nor whose it is. The run of 2,400 was not repeated.
The next tenth had both repair's change and these, and refused nothing outside its partition.

**Wrong guesses.** I looked for state that clients had kept from the partition, and found none that mattered: their other requests were quick. Then I blamed peers that were rebuilding locators, but those read blocks all over the key space.

**Hot items.** At first a read of a hot item could wait too. The workload `aimed/hot-last-copy` then refused 149 of 1,200 requests in one run, and had a p99 of 6.5 s in another.
Such a read is now turned away as before. Of seven runs since, six refused nothing, with p99s of 0.6 to 2.0 s, and one refused 19. Its cause was not found.
Five runs from before all of these changes refused nothing (0.6 to 1.7 s), nor did four with only the last two fixes undone (1.4 to 2.7 s).
A holder can judge only by its own share of the rush, so a cache that is one of many still let the crowd wait. The client knows more: a holder of a hot item names caches.
It now waits at neither. Eight runs then refused nothing (0.6 to 3.2 s), and so did three more without this (0.8 to 3.6 s). But 2 of 38 more refused 3% and 24%. I suspected the pacing of uplinks, wrongly.

**The hot last copy.** Those runs made about 300 calls a request, so clients were finding the holder only beyond the key's region. A cache's search ends with the region, so no cache ever filled, and the one line had to serve everyone.
A cache now also asks the peer that recruited it. A holder also used to say "busy" to its own caches, since a crowd keeps its queue at the limit.

| 600 new clients want 180 Mbit/s from one holder with 10, and nobody repairs; two seeds | refused | median | slowest |
| --- | --- | --- | --- |
| before, with the holder beyond the region | 537, 240 | 10 s, 4.9 s | |
| a cache asks its recruiter | 0, 0 | 0.6 s, 0.6 s | 5.5 s, 4.9 s |
| and is admitted to a full queue | 0, 0 | 0.6 s, 0.5 s | 5.3 s, 4.4 s |
| the same three with the holder at the region's edge, one seed | 0 | 2.4, 0.8, 0.5 s | 8.0, 6.9, 4.9 s |

The workload itself has run ten times since, and refused nothing. At the old rate of one failure in 20, that shows little. Four of those runs were made to spare the holder farthest from the key, and had p99s of 0.7 to 0.9 s.
Four such runs of the old code refused nothing either, with 0.7 to 0.8 s and once 4.4. So the cause is inferred from the small test.

**Cost.** Under 100 requests a second, a starved peer sheds nothing until a request is 2 s old. Up to half of the busy holders may send the same parts.

**Tests.** `TestARushForALastCopyOnASlowLine`, `TestHoldersThatAreAllLateStillServe` and `TestPeersBeyondTheRegionAreAskedOnce` in `internal/overlay/fetch`, `TestAReadWaitsItsTurnWhereEveryHolderIsBusy` and `TestNoReadWaitsForAHotItem` in its `plan`,
`TestAPeerThatHasStalledTurnsAwayOnlyARush` in `internal/overlay/transport`, and `TestAPatientHostIsServedOnAFullLine` in `internal/replica/serve`.
