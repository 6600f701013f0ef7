# The placer: a pure planner, and one window for each host

**Decision.** A planner with no I/O works out afresh, at each event, where a lot belongs. Each host has one window, which becomes a pause
when it is under one offer. It replaces the crowd, lull, throttle and lags of [write-path.md](write-path.md), whose measurements are of that older design.

## The problem

Each of the four answered one symptom, and they met in one `conclude`. A peer had 12 flags and timers, and no named state. These faults were
shown on `b6ef0fa` by the tests of `internal/bridge/trouble_test.go`:

| case | `b6ef0fa` | now |
| --- | --- | --- |
| restart during a backfill | blocks that were in flight go behind all of it | first |
| 20 identities round a key, which store | they get all the receipts | 8 hosts outside the crowd |
| the same, and they stall offers | not stored in 15 s | stored |
| 5 hosts with room among 200 | not stored: the search ended at 128 | stored |
| 8 of 12 peers hear only the bridge's own socket | stored | not counted |
| no signer passes a spot check, and one peer is full | not stored | stored |
| 300 blocks become final just before a census | "lost data" for 56 to 60 of 64 shards | no warning |

On real processes, with a bridge killed during a backfill of 4,000 blocks, these many of the 25 newest blocks from before the restart were unstored 20 to 25 s
after it: 18 with the same folder, 25 with an empty one, and 20 with the bootstrap peer dead. Now it is 0 in each.

## On `wan`

60 peers, 400 blocks at 0.3 of full size, on a simulated clock. Seconds until all are stored and settled, and the copies that the bridge sent. One run each. Under one
copy is possible, since code that a peer has is left out. The liars are 3 each of `forget`, `stall`, `drip` and `junk`. The 12 stallers accept offers and never answer; `clog` fetches first.

| each on top of the last | honest | liars | stallers | `clog` |
| --- | --- | --- | --- | --- |
| `b6ef0fa` | 28 / 28, 0.88 | 42 / 42, 1.28 | 41 / 42, 0.82 | |
| the planner and its window | 40 / 41, 1.24 | 37 / 38, 1.15 | 33 / 62, 0.96 | 37 / 71, 1.18 |
| two batches from one source at a time | 29 / 30, 0.81 | 30 / 33, 0.84 | 31 / 61, 0.83 | 40 / 85, 1.02 |
| **512 KiB until a peer has signed** | 28 / 30, 0.96 | 28 / 43, 0.86 | 26 / 69, 0.79 | 36 / 88, 1.05 |

Storing is as fast or faster. **Settling among stallers is slower than it was**: a backfill waits out a late offer, for five times its patience, so as to leave no hole.
That is paid once for each staller, which then rests for longer than it wasted.

The second row showed what the throttle had been doing unasked. Without it, all seven others pulled from the first holder at once, took it for stalled, and turned to the bridge.
The last row's change costs a quarter more offers in a short load. Without it, the test of stallers once had 20 of 100 blocks stored after 15 s; with it, it passed 12 times of 12.

## Under overload

Real processes: 60 peers and 16 partners on four shared cores, 512 blocks, which is nearly the full test's 20 peers to a core. About 9 copies of a bundle are due, with the radius.
The machine was busy and the peers' keys differ, so only the large steps mean anything. Repair was still the old one.

| each on top of the last | copies | offers that were late | that found a source poor |
| --- | --- | --- | --- |
| patience of 4 times the mean | 9.1, 9.7, 10.4, 9.7 | 264 of 1,097 | 466 |
| RFC 6298's estimate; slow receipts pause a host; peers are told the patience | 10.5 | 299 of 1,108 | 346 |
| no stand-in for a late peer that has signed before; urgent spot checks | 9.4 | 242 of 1,021 | 229 |
| with the new repair, 1,998 blocks and 32 partners | 9.0 | 333 of 3,856 | 33 |

The guess was that a better estimate would end the extra copies. It did not. They came from standing in for peers that were only as slow as everyone.

## Choices

- **Crowds.** The first version marked dense prefixes of the table, and gave their members two places. It passed its tests, and was dropped for repair's
  `placement.FindCrowds`: two rules would have repair move what the bridge had just placed. A false alarm costs copies; one run of 60 peers had 10.1, and that is the likely cause.
- **Suspects never count.** At first they did in the end, with a warning, so that a network of liars could be loaded to try the fourth promise. That called a block stored that nobody could read.
  Now the devnet's liars behave during its first load if they must, and a failed check also voids the peer's earlier receipts for what is still unsettled. Crowds still count as a last resort:
  a stranger can read them, and five hosts with room must be enough. A peer that does not answer a stranger's ping never counts. The second socket shares the bridge's address, so a router that filters by address alone passes it; peers' own checks of their reach cover that.
- **The backlog rises within stretches**, because an archive node makes each state from the one before.

## What went wrong

- **A starting network's first peers got every shard.** A bridge that started 0.3 s after 60 real peers found the 20 that had proved their addresses, kept that table for 5 s, and put all 256 blocks on them.
  It now surveys until the table stops growing, which costs each start a second.
- **Eight dead peers were tried one by one**, twice each, since each became the first copy that the others waited for. Lost blocks waited over a minute. Each silence now lets two more copies be sent.
- **Busy peers could keep a new block from settling for ever.** Each was forgiven once its queue had been emptied, and so was waited for again. The planner's model found it within a second.
- **A peer that filled up refused the whole batch**, with what it had stored. It now signs for that part. A half-full network's load went from over 120 s to 102, and with later changes to 73. It was 62 at `b6ef0fa`.

## The largest blocks

Six blocks that each load 500 contracts of 24 KB, and then an ordinary one, on 8 real peers (`BenchmarkLargestBlocks`). One run each.

| each on top of the last | peer, MB | bridge, MB | the ordinary block, s |
| --- | --- | --- | --- |
| `b6ef0fa` | 235 | 792 | 12.3 |
| the planner alone | 185 | 986 | 21.3 |
| left to the backfill; one long item at a time; not passed on | 80 | 357 | 0.57 |
| the store commits their code in pieces | 117, 91 | 348 | 0.55 |
| packed code is freed once read; the new repair and read path | 58 | 393 | 0.51 |
| three more runs, with mirrors | 77, 59, 59 | 399 to 418 | 0.5 to 1.2 |

The peaks of the fourth row were reads of a whole 12 MB part, probably by audits. The 77 was not traced, and misses the limit of 60. The price is that the bridge sends all eight copies: 96 MB for such a block.
