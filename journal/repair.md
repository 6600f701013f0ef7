# How peers repair

**Decision.** Holders watch and audit each other, and nudge the next peer; that peer checks for itself and
pulls. Holdings are compared by tallies over ranges of blocks. docs/protocol/repair.md has the rules.

All figures are from the simulated clock and the `wan` model.

## Choices that were argued, not built twice

- **Holders drive.** If every peer worked out which shards might fall to it, each would have to watch and
  audit its neighbours' neighbours, and a run of liars or full disks has no bound. With nudges a peer looks only
  at shards that it holds: 17 partners each, at 100 peers.
- **Ranges of blocks, not lists of keys.** An empty range is pulled with no listing, and one missing locator
  in 5,000 is found in three.
- **A horizon.** With 120 new blocks at one a second on 20 peers, repair made 143 listings and pulled 518
  of 9,158 new copies. Those 518 are the radius copies past eight, which the bridge does not write.

## The last holder

The target is 5 copies in a minute and 8 in five, after all holders of a block but one are killed. With blocks
of 2 KB that took 20 to 30 s from the start, and hid the problem. At real weight it was missed badly. Holders in an
XOR space share many shards, so the survivor is the last holder of several, and seven new holders each pulled
all of them over its one line.

    cd experiments && go run ./repairtime -lone -seed 1

48 peers, 3,000 blocks of 170 KB, and always the holder with the slowest line, 10 Mbit/s, as the survivor. Times
are until the last shard that was left with one copy had 5, and until every shard had 8.

| | seed 1: 4 lone shards, 8 MB | seed 3: 16, 32 MB | seed 2: 64, 130 MB |
| --- | --- | --- | --- |
| everyone pulls at once, and the holder answers in order | 152 s, 170 s | 245 s, 254 s | 352 s, 373 s |
| new holders take turns; a busy holder serves the scarcest | 60 s, 68 s | 78 s, 87 s | 196 s, 200 s |
| **and pulls kept for lone shards; backlog counted in bytes** | **47 s, 62 s** | **71 s, 80 s** | **177 s, 179 s** |
| later, with [patience](calm-repair.md) | 78 s, 129 s | | 209 s, 214 s |
| and the link kept for last copies, and the quickest sources first (`2197d20`) | 52 s, 104 s | 64 s, 98 s | 177 s, 189 s |

A trace of the slower row showed the survivor's line going to shards that had another source. On real processes and busy cores,
`long/kill-holders` now has 5 copies after 52 s and 8 after 108 s; it was 48 and 50.

In the third row, the median lone shard has 5 copies after 47, 48 and 93 s. **The minute is still missed when a slow survivor is the
last holder of over some 30 MB.** In seed 2 its line needs 104 s to send each byte once.

## One death at 1 GB

    cd experiments && go run ./repairtime

40 peers, of which the one that dies holds 1 GB. The aim is 3 minutes.

| seed | held | 8 copies again after | pulled, by how many peers | sent by all peers meanwhile |
| --- | --- | --- | --- | --- |
| 1 | 1,018 MB in 30 shards | 84 s | 942 MB, 8 | 1,033 MB |
| 2 | 1,038 MB in 20 shards | 29 s | 403 MB, 5 | 428 MB |

Less is pulled than was lost where shards had a ninth copy by the radius.

The data is bundles with one locator a block, and checking it takes no simulated time.

## What went wrong on the way

- **Honest holders failed audits while they served repair.** Audit replies queued behind megabytes of pulls on
  10 Mbit/s lines. Audits now rank with clients, and a holder bounds its backlog.
- **A broken pull started again from its first item.** Together with a transport that resent too much, one
  new peer received 172 MB to store 35. With both mended it received 49.
- **One item that no holder could send stopped its whole shard.** The 1 GB run found it, and the cause too: the
  chain had moved on by whole epochs with no bridge up, so no peer could finish the proofs of the epoch
  that had been open. Bridges now supply such epochs, and a short reply no longer ends a transfer.
- **A peer that turned to denying took 175 to 225 s to replace.** Its first failed audit made the auditor
  fetch its summary, which was empty, so there was no second audit and no suspicion to pass on; and then it was
  waited for shard by shard. Passing on the first strike, and waiting once, gave 35 to 45 s.
- **Holding 12% of a disk back** before taking a shard left shards at 7 copies on a network that was nearly full.
  It is 6% now.

## Partitions

With 10 of 60 peers cut off, the small side went from 396 items to 2,048 in a minute. Aiming for 2 copies at
first, once 70% of the watched hosts are silent, it went to 554. With a third copy after one minute, a partition of 75 s
still went over its test's limit of 792 in 2 runs of 36. The third now waits for two minutes, and the worst of 70 runs was 659. The price is seven minutes to 8 copies if those
hosts are really dead. A side of over 30% is not damped, and copies all that it has.

## Still slow

A walk meets fakers one after another, and waits up to 15 s for each that claims nothing. In
`workloads/small/aimed`, where 24 of 64 peers are fakers, a lone block had 5 copies after 9 s but 8 only after
98 s, on real processes; this is the likely cause. Looking further ahead was not tried.

## Idle cost

At 100 peers with one death in four minutes, a peer got 113 pings a minute, 9 audit reads and 2 requests for its
summary. With no change at all it gets no request for a summary.
