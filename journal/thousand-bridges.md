# A shuffle among a thousand bridges

**Decision.** Only a new parcel waits its turn, a farewell follows each partner's last answer, an owner adds a spare receipt, and a slow peer is first offered what lacks a quorum.
In simulation, 1,000 partners store their blocks in half the time, and end in a fifth. No real run has had more than 100.

## The simulation

    go test ./internal/bridge -v -run ManyPartners -partners 1000 -timeout 1h

There are 60 peers, of which a sixth lie. A path takes up to 3 s to set up after 30 s of silence, and one machine in ten is three times slower. Four builders have a parcel for nearly every owner,
and the others have one small block each. So it has the calls of a thousand partners, but not a million parcels, nor their weight. One run each:

| | last block stored, s | last bridge ended, s | offers |
| --- | --- | --- | --- |
| `eaef0ae` | 181 | 575 | 61,187 |
| `c1f1f40` | 90 | 111 | 51,907 |

The changes went in together. The table below has what is known of each.

| what grew with the partners | seen | now |
| --- | --- | --- |
| a recalled parcel queued behind all the new ones for 16 slots. An owner keeps its answer for 3 minutes, and then fetches and places the parcel again | by reading: 1,000 parcels take longer than that | it takes no slot |
| 16 parcels at a time, each of them seconds of waiting | with owners that take 8 s, 704 of 1,000 were fetched in 6 minutes | 32 small ones, or 16 large as before. An owner fetches 16, not 8 |
| a round of farewells at the end, 16 at a time and never repeated | with only 40 partners, bridges ended 3 minutes after the last block, which is the wait for a farewell that was lost | each goes when its partner has answered, on a path that is warm, and up to three times |
| exactly 5 receipts for an item | by arithmetic: if a builder's table lacks 0.5% of the peers, it places 2.5% of its items itself, in some 25,000 offers | a sixth, which leaves 0.04% |
| 5,000 spot checks by each builder, all to strangers | by reading: one slow answer had it check 30 more signers, and place a quarter of the parcel | a slow signer is tried twice |
| a parcel's 30 keys lay anywhere in a receipt's tree of 4,096 | by arithmetic: 7 hashes a key, and 155 MB for each bridge | a manifest lists locators by block, so they lie together. That is about 45 MB, and stubs share more |

Signatures are about 45 for each parcel, or 2 s for a bridge, and were left. So were the goroutines, two for each partner.

**Locators on drippers.** A locator is too short to show up a dripper, and locators went first, so some settled with 7 honest copies. A peer's first offer now begins with a bundle, if one is ready for it.
It does not wait for one, since at full size nearly every peer is the first holder of some. An owner with no bundle for a peer still can't tell, and repair then makes the eighth copy. [A test of speed on short items](bugs/dripper-passes-on-short-items.md) has replaced that rule.

## Uneven machines

On 100 real machines, nine tenths of the items were in place after 6 minutes, and the last block was stored after 11. The counts of stored blocks stood at 380, 780 and 1,190 of 2,000 on all
machines alike: the last three owners, then two, then one. A parcel waits for its worst shard, whose five fastest holders include a slow machine. That machine took its shards in order, most of which had a quorum without it.

    go test ./internal/bridge -v -run UnevenProcessors -uneven SEED

That has 24 hosts whose processors differ by up to three times, 6 partners and 480 full-sized blocks.

| seeds 1, 2, 3 | last block stored, s | last bridge ended, s |
| --- | --- | --- |
| `eaef0ae` | 81, 121, 136 | 189, 170, 280 |
| what lacks a quorum goes first | 82, 89, 85 | 160, 172, 150 |

On 25 real machines the last block was then stored after 6.4 minutes, against 8.2 on other machines before; the last bridge ended after 9.75.
It costs no copies. Peers wrote 5.0 GB in place of 4.8 after this group of changes, presumably since a batch has shorter runs of one shard.

| other ways to end sooner | why not |
| --- | --- |
| idle hosts stand in for slow ones | an owner can't tell a host that is idle from one that other owners fill, and the slow host still needs its copy. Not built |
| leave a slow host's share to repair | the same work, with listings on top, while clients wait |
| no extra copies in the radius for a slow host | repair fetches those too |

So a load still *settles* when the slowest host has verified its share. With twelve lab machines on four cores, which is about that host's speed, only 100 of 235 CPU-seconds were the load.
The rest runs by the clock: pings and polls 35, the runtime's monitor and scheduler 22, repair's plans 14 and its pulls 14, audits 5, and scrubbing 4.

## The race detector

It stops on a failed check of its own in the tests that use `testing/synctest` on several processors. The cause is Go's ([issue 78156](https://github.com/golang/go/issues/78156)):
a timer that is already due runs on whichever goroutine looks at it, and all of a bubble's timers share one context of the detector. Eight goroutines that loop on `<-time.After(0)` in a bubble
crash it at once, with none of our code. With `-overlay` and a copy of `runtime/time.go` in which `unlockAndRun` always takes the processor's context, they pass, and so do 13 of `bridge`'s tests, with no race found. Otherwise use `-cpu 1`.
