# Standby tokens, and clients that last

**Decision.** Two standbys send a client their tokens unasked, and the planner counts the wait for a token. A client that goes on meets the pushers of random shards.
A client believes a carrier that knows a much nearer holder than its own table does. [The rules](../docs/protocol/reading.md#passing-a-read-on).

## The problem

Without notaries, a client that the holder has not met needs five one-way legs. `readpath -slowest N` now splits the slowest 1% by the stage that lost most against its floor, and tells N of them packet by packet.
The model already had regions of 16. With 4,000 peers and 4,000 traces, before these changes:

| ms | p99; floor | the slowest 1%: locator, first byte, transfer (floors) | its 40 traces |
| --- | --- | --- | --- |
| plain | 306; 155 | 72 (69), 146 (32), 120 (50) | 31 in `asia`. 22 met a liar, 5 a dead pusher, and 13 only honest peers |
| no mirrors | 480; 229 | 106 (98), 327 (72), 123 (29) | all in `asia` or `south`. 26 met a liar or a dead peer |
| a fifth dead | 390; 174 | 107 (74), 251 (58), 109 (35) | 25 waited for a dead pusher, and then knocked at a standby |
| all liars `sly` | 443; 170 | 75 (68), 283 (52), 207 (27) | 25 met a liar. In 13 the first byte was late from honest peers, in those that I read because the client's hints were false |

So the p99 is a client 80 ms from its nearest holders, with one failure or 400 KB. The locator is at its floor.
In the simulated lab's young network, 23 of the slowest 28 traces had no near holder of the bundle, though their clients' tables listed some.

## What each change gains

These are p99s in ms, of the model with 4,000 peers and 5,600 traces, on seed 1, which I tuned on. Each is one run, and runs differ by about 10. The rows add up. The median stayed within 3 ms, but fell by 5 with the dead and the `sly`.

| step | plain | no mirrors | a fifth dead | `sly` | KB, plain |
| --- | --- | --- | --- | --- | --- |
| before | 306 | 480 | 390 | 443 | 131 |
| 1. a knocking call takes the token that a probe brings | 300 | 465 | 363 | 422 | 131 |
| 2. standbys send challenges | 297 | 449 | 346 | 424 | 132 |
| 3. bids count the wait for a token, and a stranger's pusher gets only its share of the parts | 287 | 449 | 344 | 404 | 132 |
| 4. short parts are read from two holders if the first byte is 100 ms away, token included | 275 | 447 | 336 | 390 | 151 |
| 5. one carrier tells the standbys, not three: 2 packets for 6 | 280 | 446 | 340 | 395 | 150 |
| 6. a slow holder's parts are split and not raced | 277 | 446 | | | 147 |

Step 2 lets a forged read draw three challenges of 51 bytes in place of one, [if it has three times their bytes](bugs/three-challenges-for-a-short-read.md). Step 4 is a trade: 12% more bytes for about 4% of the p99. It replaced the rule that two standbys follow a missed push.

The model's tables are never stale, so the next steps were timed in the simulated lab, one run each. *Young* has 300 peers, and traffic from a minute after the load. *Partition* has 200 peers, three tenths of them cut off for 30 s, and counts the time outside that.

| p99, ms | young | partition |
| --- | --- | --- |
| before | 464 | 448 |
| steps 1 to 6, and [mirrors that are listed only once filled](../docs/protocol/mirrors.md#what-clients-are-told); two builds, with other changes between them | 379, 344 | 402 |
| 7. the carrier lists its three picks, and the client asks any that is far nearer than its own | 302 | 382 |
| 8. the only near holder is asked again though it has failed before | | 358 |

The partition's 402 and 382 also have other changes between them. Before step 7, near holders were sending challenges to clients that never asked them. The step stands in for renewing a table whose round trips contradict it, which needed timers of its own.

## Clients that last

After a trace, the client draws random shards and meets each one's pusher, in three packets of about 52 bytes with no key agreement. That weighs peers by how near and fast they are and how much they hold, with no ranking of its own.
The number grows with the tokens that it has, so a client that makes three traces meets next to none, and no count has to be saved.

| after 160 to 185 traces, 20,000 peers, seed 1 | p50 / p99 | packets that it has sent in all |
| --- | --- | --- |
| steps 1 and 2; one meeting for each 64 tokens, 24 at most | 114 / 267 | 4,155 |
| and step 3; one for each 32 past the 64th, 32 at most | 103 / 234 | 5,680 |

The slowest traces that I read in the first row all had a pusher that the client had not met yet.

**The cost.** In its first hour a client meets about 2,000 peers, and then goes on with newcomers and tokens that are 8 hours old. At that hour a trace opens 20 flows in its router, not 7, and never over 32 more.
A router that forgets a flow after 30 s so holds about 20 more, and one that takes 180 s about 120. Each meeting wakes its peer twice. Saved routes grow from 363 to 408 KB, and hold 4,096 tokens at most.
The command line ends before it would meet anybody. No peer of the model joins or restarts, so 15% churn an hour will take some of the gain.

## A first request

It asked 16 of the root file's peers, then every holder of the locator and of the bundle, and then made 32 calls for its table. But the first of 16 answers nearly always comes from the client's own region, and that places it well enough to ask three.

| the model with 500 peers | peers asked | p50 / p99 | the same among `sly` liars |
| --- | --- | --- | --- |
| before | 51 | 234 / 412 | 68; 257 / 691 |
| three holders, if the nearest peer is near | 39 | 234 / 420 | |
| and a short table in 10 calls | 35 | 234 / 409 | 39; 248 / 612 |

That is a third fewer peers, and not the half that was wanted. The root file's 16 stay: with 8, one client in six in `asia` would find none near. A table of 20,000 still takes 32 calls.

## What failed

| idea | result |
| --- | --- |
| step 3 with the pusher's read left whole | 293, for 148 KB: it sent the parts that others had been given |
| a stranger's pusher bids like any other holder | the median rose by 3 ms, since bids believe no hint of over 20 Mbit/s |
| believing hints up to 40 Mbit/s | 151 / 281 against 153 / 277. Hints can start far too high, so it stays |
| the client probes just the carrier's standbys | 279 against 275 |
| six holders for a first request | a p99 of 442 against 429 |
| a pusher that lacks the block sends no challenge | not timed: a test of amplification counts on one challenge for each pass |
| a wide copy of the table confirmed by a sample | the sample seconded too few entries, and a dead region passed for a denial. It takes two copies |

Races left debts at their losers, whose replies crossed the client's done and were never echoed. Those are now echoed late.

Deferred probes were not built. A probe to a stranger also opens the router for its challenge, so only a lasting client could spare them.

## What stands in the way

A stranger's five legs through the best holders, with no loss or liar and the bytes at the client's speed, have a p99 of about 230 ms, and 360 with no mirrors. So no planner reaches 320 there.
What is left above that is mostly sites whose only holders have uplinks of 10 or 20 Mbit/s, and large replies that meet a liar. [performance.md](../docs/performance.md) has the figures on new seeds.
