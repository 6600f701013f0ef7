# Mirrors on full disks, and only filled ones listed

**Problem.** A peer that owned over a quarter of its capacity kept no mirror, which is every peer of the large test. One under that offered all mirrors
and kept what fitted, and a newcomer offered them before it had any. Hints said neither, so clients asked in vain.

**Decision.** A hint has a *level*, from 0 to 8, which says how far out a peer keeps which mirrors. A peer takes the highest that fits, and raises the one in
its hint only once those are filled. The successor of a holder that has left begins at once. [The rules](../docs/protocol/mirrors.md#room).

## What was in the slowest 1%

Counted from the lab's `slowest.txt`, before this change and before every client sent a warrant. One request can be in several columns.

| case | requests | over 229 KB | no near holder | first asked: a dead peer | a liar | an honest peer that lacks the bundle |
| --- | --- | --- | --- | --- | --- | --- |
| warm | 39 | 27 | 0 | 0 | 0 | 3 |
| tight disks, after a real load | 39 | 14 | 11 | 0 | 18 | 16 |
| a fifth of the hosts die, four seeds | 189 | 72 | 55 | 134 | 3 | 14 |
| all liars `sly` | 39 | 14 | 0 | 0 | 23 | 10 |

**Wrong guess.** We expected half of the warm tail to ask a liar or a dead peer first. That figure is from `experiments/readpath`, which assumes that a fifth of the liars are unmarked.
In the lab, hints mark every liar that fails audits. After a real load that takes about two minutes, so the second row has them: 90% of deniers were unmarked when its traffic began, and 5% half a minute later.

## Why levels

A flag for "first copies only" cannot start. While nobody at a site offers mirrors, the first peer that does is expected to keep all of them, which is five times what it owns in `asia`.
A depth bounds that, so a peer with little room takes a few, and that makes the next depth cheaper for the others.

The level takes the lowest bit of each axis. A sixth byte would have cut this program off from released peers, and 3 ms is well inside a place's error.

`go run ./levels` in `experiments/` gives the share of shards with no listed copy in `asia`, and in brackets the share of listed peers that lack their shard:

| room, over what 8 copies need | 1.2 | 1.35 | 1.6 |
| --- | --- | --- | --- |
| no mirrors | 21% (8.7%) | 20% (5.3%) | 19% (2.5%) |
| **levels** | 17% (8.6%) | 6.5% (5.1%) | 3.6% (2.4%) |
| and a full peer names the rank to which it owns shards | 15% (5.7%) | 5.0% (3.5%) | 2.6% (1.5%) |
| or the distance | 12% (3.6%) | 5.1% (1.7%) | 2.2% (0.8%) |

`south` stays above 60% in every cell: its first copies are 1.65 times what it owns. At 1.2, which is the lab's `--tight`, whole regions of the key space are full, and there is almost no room to spend.
Depths of 2, 4, 8, 24 and then any left 10% at 1.35, since the last step was too large for most peers. Leaving 5% free in place of 10% gains 3 points at 1.2 and under one elsewhere. It was not taken, since repair needs that room.

## In the lab

    tracewell lab generate --out w --seed 101 --peers 200 --head-start 100s --settle 0s --clients 1000 --rate 120 --duration 48s --blocks 200

*Tight* adds `--blocks 1000 --tight`. *Two thirds full* is that with `capacity_mb` of 14 to 21, which is about the large test. A *mass death* has `--variant mass-death --duration 60s`, and counts the 30 s after it.
Both sides send warrants, and have no certificates. Each cell is one run on each seed, from 101 up. Costs are means. Differences of 10 or 15 ms at p99 are probably noise.

| case | p99 before, ms | after | p97 before | after | peers asked | KB that peers send | upkeep, kbit/s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| two thirds full | 476, 558, 473 | **471, 491, 429** | 372, 429, 370 | **343, 418, 343** | 7.2 to 7.0 | 147 to 145 | 204 to 212 |
| tight | 516, 570 | 500, 545 | 405, 439 | 376, 429 | 7.5 to 7.3 | 152 to 152 | 296 to 322 |
| warm | 267, 341 | 266, 333 | 229, 294 | 229, 289 | 6.8 to 6.8 | 149 to 149 | 160 to 158 |
| a mass death | 523, 435, 405 | 523, 447, 368 | | | 7.8 to 7.7 | 146 to 145 | 200 to 201 |
| all liars `sly` | 283, 361 | 295, 374 | 237, 304 | 243, 308 | 7.4 to 7.3 | 149 to 150 | 248 to 229 |

Only the first two rows gain, and by less than the 90 ms that a model had promised: `south` and long transfers take the place of `asia` in the tail.
`sly` is 12 ms worse on both seeds. Its liars now also falsify others' levels, and that was not told apart from noise or from the change.
The machine had no time for a third seed of three rows. The runs after the change for warm and `sly` on seed 101 also had the standbys that were dropped, and the tail of seed 101 at two thirds full was read to devise those.

One real load of 160 peers to two thirds full lost no copy, and ended with 0.3 mirrors of each item and a p99 of 461. It was not run before the change.
With `--tight` and no warrants, one gave 526 against 624. But the lab had waited 80 s longer for mirrors there, which also lets hints mark more liars.

## Listing only what is filled

120 planners under 15% churn, with bundles of 2 MB and hints that spread at once. Every 10 s for two hours, the listed mirrors of live peers that were not whole were counted, on two seeds.

| | not whole |
| --- | --- |
| levels | 3.8%, 0.77% |
| and a level is offered only once it is filled | 0.29%, 0.20% |
| and the successor of a holder that has left does not wait 45 s | 0.08%, 0.10% |

Copying per death did not rise by more than runs differ: 10.4 and 9.5 GB, then 10.0 and 10.0, then 7.1 and 10.6. Dead peers were about 1% of those listed in every row.
A lab run is too short to show these gains, since newcomers wait two hours. A new network still lists its mirrors before it has filled them: peers that filled first would each act as if alone at their site.

## What failed

| idea | result |
| --- | --- |
| Levels below zero, by which a full peer names the rank to which it owns shards | Built. On tight disks, seed 1, the p99 was 667 against 589 without. A peer yields by distance, which rank follows poorly. After a real load 97% of peers called themselves full. Naming the distance does better in the model, and was not built |
| Probe near peers just past the eighth owner as standbys, where under 3 near holders are listed. They often have a place in the core, or a shard that has spilled | Built. Two thirds full, the p99 was 459 and 480 against 471 and 491, with the same p97. That is the noise, and it asks 0.9 more peers for each trace |
| Holders mark a silent partner as failing at once, and do not wait 90 s | Built. After a mass death the p99 was 525 against 523. The mark needs 20 s or more to reach other tables, and clients do not copy theirs again |

Two ideas for quicker word of deaths were rejected on paper:

- **Gossip that each peer checks by its own ping** before passing it on. A liar could then smear nobody. But at 20,000 peers it is 0.8 pings a second for each peer, and 4,000 each after a mass death, with seconds for each hop.
- **Take a whole host for dead** when one of its peers is silent. The holders of a locator know most hosts at first hand among 200 peers, and 2% among 20,000. It would gain only in the lab.

## What is left

- After a mass death, most of the tail still asks a dead peer first. No table can learn that in time. A second holder that is passed the warrant, and only makes an offer, could save half a round trip.
- `sly` liars that are where they claim to be pass every audit, and take the places of honest near holders on the shortlist.
- On nearly full disks, hints expect full peers to own shards that they have yielded. That is the likely cause of the [797 ms](failed-holders.md#three-more-seeds) on tight disks.
