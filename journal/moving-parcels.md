# A load among a few starved machines

**The changes described here were made on a branch, `5e565ca6`, that was never released.** The entry is kept for its measurements.

**Decision.** A builder withdraws the parcels that are far behind their wave, and hands them to other teams. A slow builder lets few parcels be fetched at once. The placer charges no peer with its own lateness.
They replace [backups](the-last-percent.md).

## The problem

[Half of the full test](the-tails-on-many-machines.md#half) was stopped at 75%, held up by [a few overloaded bridges](bugs/slow-owners.md). Its records show three more things.

- The median builder had seven eighths of its receipts at 192 s, since locators go first. So slow owners showed then, but backups began at 430 s.
- A backup left the slow owner all its work, on the core that its own range needed. Nobody can stand in for that range.
- Machines 227 and 462 took 258 and 231 s to read their ranges, against a median of 15. By 960 s they had 9% and 1% of their receipts.

I had taken the last for a plain lack of processor time. A thin uplink in the model showed a collapse that would fit too. A parcel gave up its turn after 10 s, fetched or not.
So a slow builder soon had hundreds of owners fetching at once, and each timed out and began again.

## What each change gains by itself

Each figure is one run on a busy host, unless it is a range. The model has 500 machines.

| change | measured | before | after |
| --- | --- | --- | --- |
| parcels move to other teams | `TestATeamOfTwoSlowBridgesHoldsUpNoBuilder` | not in 90 s | 23 to 28 s |
| the same | one slow owner | 20 to 25 s | **22 to 28 s** |
| answers are timed as they arrive, a late peer's lots are planned again 256 a round, and an unchanged survey is ignored | an owner's last parcel, with its placer 100, 800, 1,600 and 3,200 times slower | 469; 1,969 s | 455; 531; 1,169; 3,382 s |
| a parcel keeps its turn until it is fetched | a builder's last block, with `-model-uplink 6` and `3` | none in 25 minutes at 6, each item fetched 11 times | 749 s; **none in 25 minutes** |
| and the turns get fewer with each slow or failed fetch | the same | | 654 s; 1,237 s, sending 1.08 copies |
| all | offers at 1,000 machines, over those at 100 | | 1.04 to 1.10 |

Three small changes were not timed:

- A bridge reads its own first wave before it fetches any parcel.
- A stored lot no longer tries every far peer for its last copies. One owner seems to have done that for six minutes, at 500 MB.
- A builder keeps each lot's region between hearings, and the lab checks again only the receipts that make up a quorum. Its check of all had taken 8% of the process. That gain is the lab's, and not the product's.

**A healthy load gains nothing.** On [the rig](quorums-first.md#the-rig), with 150 blocks each, the last block was stored at:

| | before | after |
| --- | --- | --- |
| only the bridge differs, in turns | 53 and 48 s | 51 and 50 s |
| other changes too, beside other work | 46, 60 and 49 s | **61**, 55 and **61 s** |
| `STARVED="3 15"` | 56 s | **79** and **63 s** |

A move starts again where a backup raced, which costs 6 to 15 s if the owner was nearly done. The first "after" in each of the last two rows gave a late parcel 10 s, and it now has 15.
The rig's bridges use 3 s of processor time, so it cannot starve one as half did.
A tenth of the full test had half of its blocks at 235 s, 99% at 309 and all at **371**, against 237, 305 and 343 on other machines. Its bridges ended at **713 s**, against 624, and the largest took 442 MB.

**A wrong guess** showed in that tenth's logs. I had expected early receipts for every parcel, but a team's later parcels have only bundles. Those are now left out of the first round.

## Weighed, and not built

| | why not |
| --- | --- |
| move to the deputy first | it has memory for a fifth more than its share, and its slow teammate must bear it out. Eight bridges have room for all |
| let both owners go on, and withdraw from the loser | the slow machine stays loaded, and each lot needs two ways to be settled |
| report a parcel's bundles as they are stored | the model's median parcel stays at about 400 s, where it was 328. But a load ends with the last one, and each report costs a slow builder a hearing |
| run the lab's peers at the lowest priority | on paper a starved bridge gets nearly three times the processor. It would speed the test, and not the product |

## Joining

The median machine spent 42 s of processor time on its peers, and 42 on the lab's own process. A third of the first is the copying of tables. Of the second, a third is the pass over the chain's model, and most of the rest builds its blocks.
The slowest machines have late ranges, so they need nearly all of that pass. Nothing was changed.

## Memory

Two of 499 bridges passed 500 MB in half, and both were deputies of slow owners. A bridge's 545 MB in a soak probably had another cause: its census.
With 16 shard bits and 32 peers, their summaries take 81 MB, and each audit kept a probe for every empty shard. It no longer does, and in one shorter soak of each build a bridge peaked at 173 MB, against 346 with heap profiles on. The summaries are as large as before.
