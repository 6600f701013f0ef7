# A bridge whose work does not grow with the network

**Decision.** Partners work in pairs on the same peers, and a builder weighs one's receipts by the other's opinions. Bundles wait on disk, and one budget bounds the rest.
Stand-ins are paid for by receipts. [Slices](slices.md) have replaced partners.

**In a model, offers no longer grow, and memory is bounded. The tail is not cut, and an attempt to cut it stalled 100 real machines.**

## The problem

Half of the full test collapsed: 7,289 of a million blocks were stored in 22 minutes, and the kernel killed the bridge's process on 202 of 500 machines.
A builder checked every signer, and placed again any lot whose core had a gap. A sixth of the peers lie, so that was most lots, and more when peers were late. With every peer busy a bridge had 1,077 MB live, with the lab's source.

## The model

    go test ./internal/bridge -v -run TheModel -model 1000 -timeout 1h

It takes under 2 minutes. One real bridge has 2,000 blocks of real size among 20,000 peers and 999 partners, over the real transport on a simulated clock. A sixth of the peers lie, 5% of offers meet *busy*,
and a path takes up to 8 s to set up after 30 s of silence. Peers take offers with the product's code. Hosts have four speeds, and each speed's processors are shared as if all owners acted like this one.
`-model-all-busy -model-stop 6m` weighs the bridge. `TestABridgesWorkDoesNotGrowWithTheNetwork` is the short form, and the earlier design fails it at both of its sizes.

It leaves out **repair and audits**, the bridge's own processor, and churn. Its dialers always get through. Its owners are honest, agree with their deputies, and store by 300 s.

| one run for each seed | before, seed 1 | now, seeds 1 and 2 |
| --- | --- | --- |
| offers at 100 machines | 2,645 | 2,076; 2,070 |
| offers at 1,000 | 7,636 | 2,260; 1,900 |
| their ratio, which must be 1.25 or less | 2.9 | **1.09; 0.92** |
| calls at 1,000 | 123,900 | 22,400; 22,200 |
| the last parcel that it owns is stored, at 100 | 460 s | 433; 466 s |
| the same at 1,000 | 663 s | 592; 485 s |
| the bridge ends, at 1,000 | not by 1,800 s | 1,195; 1,301 s |

Runs of one seed differ by about 50 s. A bridge ends only when the slowest hosts have their copies. Those have 920 s of work.

| live memory at 1,000 machines | MB |
| --- | --- |
| every peer busy | 214 |
| at 300 s of a usual load, with some of the modelled peers' | 301 |
| no partners, 8,000 blocks, every peer busy | 202 |

My first weighings gave 112 to 184 MB, and were wrong: stopped timers still held part of the bridge. With the collector's limit of 400 MiB, the aim of 300 MB for the process is missed.

## Who bears an owner out

| option | why not |
| --- | --- |
| The builder checks each signer and fills each core | the collapse |
| Samples alone | they miss an owner that cheats on 1% of its lots |
| Receipts from 5 of the nearest 8 hosts | by arithmetic, a fifth of liars have that at 1% of shards, and honest owners lack it at 3% |
| A deputy that is handed the doubtful lots | that is most lots, sent twice, until it has learnt the peers |
| Teams of four, with a majority | one false deputy would not matter. But each host would serve 80 owners in place of 28, and windows have only 10 s of pause. Not built |
| **Pairs that own alternate shards** | Kept. The deputy has checked the same peers for its own share, so it costs one short call for each answer |

The price is that a pair which cheats together on few lots, with signers that pass every check, is not found out; [referees](referees.md) have since closed that. With real peers and bridges on cold paths, and a light load, 3 of 4,172 items went past their owner
(`-run RealPartners -cold 1`). If a deputy dies, builders place for themselves those of its pair's lots that have a gap; that was run with four partners only.

A builder now keeps a lot until it is settled, and not only stored. So a killed owner loses nothing, and a gap that was excused as lateness is looked at again. Farewells wait for the whole range, or a restarted builder would find its partners gone.

## What each step gains by itself

| step | measured |
| --- | --- |
| pairs, opinions and samples | offers at 1,000 machines from 7,636 to 2,532; spot checks and dialers' calls from 107,000 to 5,300 |
| a builder looks past crowds for signers | from about 2,600 to 2,100 or 2,270. Chance makes a crowd round some shards, and honest owners then go past 32 peers |
| no partner is blamed while the bridge can store nothing itself | with every peer busy, from 10,476 offers in 6 minutes to 2,361, and no second handover in place of 30% |
| a short call to a partner is tried again at once | each run had dropped an honest partner, since every rare call met a cold path |
| the spool | by arithmetic, 660 MB of bundles leave the heap. It was not run without |
| a manifest's reply is not kept | 70 MB, by a heap profile |
| a receipt's tree without its two lowest levels, and no map | by arithmetic, from about 160 bytes a key to 51 |
| the lab's source in a file | 401 MB before; not measured since |
| stand-ins are rationed; a walk widens fourfold; 512 offers at most | nothing in a usual load: 2,608 offers against 2,596. They bound an overload |
| a queue is pruned only when it has changed | that was 28% of a slow owner's processor on real machines; not measured since |

Reading blocks again from the source would need no spool. But one parcel has locators of 112 blocks, a node builds an old block anew each time, and an owner has no source for its partners' blocks.

## A million parcels are not the limit

At 1,000 machines a bridge makes about 17 calls for each partner, and the last parcel has reached it by about 145 s, of which 120 are the modelled builders' own pace. Its peers have 540 s of work.
So there is no second level. The processor time of those calls on a small machine is not known.

## The tail, which is not cut

A shard whose hosts are mostly slow holds up every block. These are the times at which the last parcel was stored, for six seeds at 100 machines.

| | mean, s | range | offers |
| --- | --- | --- | --- |
| none of these | 449 | 419 to 469 | 1,960 |
| stand-ins for a queue that a lot has waited in for 60 s | 421 | 396 to 472 | 2,420 |
| stored lots' last copies wait while any lot is unstored ([patch](../experiments/load/last-copies-later.patch), on `376d13f8`) | 405 | 377 to 435 | 1,960 |
| both, with stand-ins only on peers that are ahead ([patch](../experiments/load/stand-ins-for-queues.patch), on `376d13f8`) | 412 | 391 to 442 | 2,740 |

Waiting only 30 s for the core, and stand-ins for a wave's last eighth, changed nothing beyond the noise. Stand-ins for queues spend their ration in mid-load, on lots that would have been stored anyway.

I kept the third, and that was a mistake. On 100 real machines, with `2c1710a3`, 8,316 of 200,000 blocks were stored after 1,060 s, where the third release stored all in 689. Repair took a quarter of a fast machine's core.
It fills a gap that a bridge leaves standing, and the model has no repair. The rule was taken out. The next run, of `87c62396`, had no repair until about 300 s, and 96% of its receipts at 477 s, so the rule was the likely cause.
Repair then kept every core full while the last owners finished. Nothing yet relieves an owner on a slow machine.

## Repair joins a slow load

[A patch](../experiments/load/repair-in-a-load.patch) shows that on one machine in 2 minutes, with 36 real peers whose replays take 0.6 to 1.2 s:

    git apply experiments/load/repair-in-a-load.patch && go test ./internal/bridge -v -run RealPartners -cold 1

| replays in the first 5 minutes | for bridges | for audits | for repair | blocks stored, of 480 |
| --- | --- | --- | --- | --- |
| the earlier bridge, at `1b01e43e` | 3,014 | 1,572 | 2,183 | 0 |
| this one, two runs | 3,302; 3,426 | 1,424; 1,305 | 1,980; 2,048 | 0 |
| this one, a third run | 4,902 | 679 | 687 | 116 |

So it does not take this design, and it does not always happen. In the second run, 92% of the syncs were invited by a nudge, in shards that were left to the bridge. In the third, the first nudges all went to peers that had gained a place in mid-load (`cameTooLate`),
and most later ones to peers that did not own the shard, after 3 minutes. A simulated processor does not make replies late, so peers here seldom know that they are busy, and this may overstate it. It is not mended.
