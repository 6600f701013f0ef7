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
It now waits at neither. Eight runs then refused nothing (0.6 to 3.2 s), and so did three more without this (0.8 to 3.6 s). But of twelve more with it, one refused 35, so **the failure is still open**, as `hot-last-copy`.
That run's median was 1.4 s, where the others' is 0.2, so its whole rush was slow. Waiting reads are then an unlikely cause. Untested suspects are the new pacing of uplinks, and the 2 s before a search goes beyond the owners, which may delay the filling of caches.
Five runs are too few to say that the older code was free of it. Keep the records of many runs with `-out`, and look at when that run's caches filled.

**Cost.** Under 100 requests a second, a starved peer sheds nothing until a request is 2 s old. Up to half of the busy holders may send the same parts.

**Tests.** `TestHoldersThatAreAllLateStillServe` and `TestPeersBeyondTheRegionAreAskedOnce` in `internal/overlay/fetch`, `TestAReadWaitsItsTurnWhereEveryHolderIsBusy` and `TestNoReadWaitsForAHotItem` in its `plan`,
`TestAPeerThatHasStalledTurnsAwayOnlyARush` in `internal/overlay/transport`, and `TestAPatientHostIsServedOnAFullLine` in `internal/replica/serve`.
