# Mirrors that fill, and repair that gives way to clients

**Problem.** [A tenth](the-tenth-measured.md) had filled under half of its mirrors when its traffic began. Its cores were then 60 to 70% busy, nearly all with upkeep, and its p50 / p99 were 217 / 720 ms against 180 / 620.

## Method

[`experiments/scale/calm`](../experiments/scale/calm) ran 128 peers on four cores at half of the real weight (`PEERS=32 BLOCKS=50`), with 170 s for mirrors and 160 s of traffic. A tenth of the hosts were killed 70 s into that.
Builds had [`probe.patch`](../experiments/scale/probe.patch), and after the load spent 100 µs more on each write to a socket and 20 ns on each byte, for what tunnels cost.
Each row is one run, beside much other work. The first had 70 s of traffic and no deaths, and compilers ran on its cores, so **its latency says nothing.**

| | mirrors due a peer as the traffic begins | peers' part of a core, %: calm; after the deaths | upkeep, kbit/s a peer: calm; after | p50 / p99, ms | fewest copies; watched blocks under eight at the end |
| --- | --- | --- | --- | --- | --- |
| before | 2.2 | 60 | 333 | 200 / 501 | |
| A: [far mirrors take the bulk lane](bugs/far-mirrors-took-the-slow-lane.md) | 0.4 | 58; 49 | 363; 353 | 170 / 519 | 4; 62 of 76 |
| B and C, without A, and places give way too | 1.7 | 40; 41 | 127; 165 | 170 / 537 | 4; 68 of 74 |
| A, B and C | 0.5 | 46; 46 | 241; 242 | 168 / 512 | 5; 49 of 64 |

**A and B are in the product.** That pair did not run in this rig without C, which acts only on peers that no client asks.

## B: giving way

At the least share, twenty peers took a third of a slow core, where a comment claimed under a tenth. So the share lay on its floor, and controlled nothing.

- While a peer has clients and waits for its core, mirrors, spare copies, and routine polls and nudges go down to a quarter of that floor.
- Peers with tight disks, about one in ten, proved their surplus past the share. Each proof has eight holders read the shard and serve a bundle. While clients wait, that now takes a failed write, a faulty or overfull disk, or a retirement.
- Clients avoid liars, which therefore took themselves for unasked and copied boldly: those that deny or stall made five to seven times an honest peer's pulls. A peer that five partners doubt is no longer bold.

The three ran together. They took a third off the upkeep, and **nothing off this rig's latency,** whose cores are fast and were half idle in any case. The gain is expected where cores are fuller, and was not shown here.
The cost is that spare copies, and mirrors that are still due, come at 4 KiB/s on such cores.

In the first version routine calls cost four times as much, in the account that they share with calls for a loss. A review found that those would then wait for minutes, so they have an account of their own. The rows above had the first version.

## Tried and dropped

- **Places give way too.** That was the quietest, but it breaks the promise that their gaps shrink by 8 KiB/s.
- **C: [bolder filling](../experiments/scale/bolder.patch),** with three syncs at once and a share that leaves a fifth of the core idle. While there was work, peers stored 16% more for 23% more processor time. One that no client asks would hold its machine at that level in the traffic.

## Wrong guesses

- **That the bold share was too timid.** Peers that owed 16 mirrors had megabytes of it saved, and were in another lane.
- **That spare copies take the mirrors' room.** First mirrors have theirs set aside. In two runs, 80 of 104 honest peers had room for all of them, and 7 and 12 for none: places had filled those.
- **That the second look is late by a fault of the rule.** The lab has no delays until the load ends. Every peer then finds its place anew, with 20 pings a second for 40 s, and choices made meanwhile are wrong: one peer's went from 33 to 16, another's from 20 to none. Shorter waits would have copied those.

`mirror_copies_mean` is taken at the sweep, and leaves out mirrors that lie in the region. Those count as copies.

## Not mended

Gaps after a loss close no sooner than before. The share rises only while under an eleventh of its samples show a queue, and a core that is 45% busy shows one in a quarter to a half of them.

## On the collapse's rig

These ran on the same four cores, beside much other work. The two changes to rescues were in `80a22c3b` and `b627648c`.

| build | most requests at their deadline in any 10 s after the heal |
| --- | --- |
| before | 1% |
| A | 1% |
| A and B | 10%, and it recovered |
| A, B and both changes to rescues | **33%, and it did not recover** |
| A, B and only `b627648c` | 1%. On four other cores, 18% |
| `c389b3b8`, in which that acts only at an ample share | 10%, and it recovered. On four other cores, 1% |

So one run cannot tell 1% from 10%. But three of the five runs with B and without `80a22c3b` had 10% or more, and neither run without B did, so B is not cleared.
