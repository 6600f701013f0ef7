# The collapse after a partition

**It was reproduced on four cores here, and [cured later](one-bound-for-repair.md).**

**Problem.** [A tenth](tenths-of-today.md#the-collapse-after-the-faults) refused 70% of requests from a partition's end until its clients stopped.
A request then made 140 to 180 calls, against 10 before any fault. Which work fills the cores, and why does it outlast its cause?

## Method

[`experiments/scale/collapse`](../experiments/scale/collapse) runs 16 machines of 10 peers on four cores, with a fifth liars, 960 blocks and 32 requests a second.
One machine dies at 40 s, and five are cut off from 60 to 90 s. A run takes four minutes.

[`collapse.patch`](../experiments/scale/collapse.patch), on `4d248dc3`, counts packets by cause, and has a switch for each change below. It also burns 300 µs for each packet sent.
That is far more than the tenth's 45, and was chosen so that a core is 70% full at rest, as it was there. Clients then take 11% of a core in the collapse, in both.
At 45 µs the rig came through a partition at once. Without the patch, four busy loops on each core stand in for that cost.

Each row is one run, beside other work at a lower priority. [The tables](../experiments/scale/results/collapse) have every step.
The rig has a tenth of the items on each peer, and makes no spare-time copies in its traffic. So it says nothing of those, or of the missing mirrors.

## Packets by cause

These are packets a second from one machine, with nothing switched on. A reply's train counts as one.

| | at rest | the partition's first 10 s | 20 s after its end |
| --- | --- | --- | --- |
| all | 243 | 457 | 687 |
| pings | 65 | 171 | 241 |
| polls, nudges and listings | under 9 | 69 | 31 |
| peers' asks that are repeats, of any kind | 30 | 154 | 245 |
| peers' word that they have given up a call | under 3 | 7 | 44 |
| clients' reads | 28 | 63 | 305 |
| of those, repeats | under 3 | 16 | 136 |
| **replies** | 100 | 97 | **21** |

In the collapse, peers send ten repeats for each reply.

## What each change did

| changed | switches | refused in the partition's last 20 s | and 10 to 20 s after its end |
| --- | --- | --- | --- |
| nothing | | 99% | 99%, and so on |
| nothing: `82ddec61` with busy loops | | 47% | 63%, and 43% at the end |
| the same script with no loops, as a control (`a497b074`) | | 3% | 1%, p50 185 ms |
| clients ask as little as they can: 40 calls | `late narrow patient client_once no_rota` | 90% | 88% |
| every ask is repeated once at most, searches are narrower, and the overdraft holds outside a backfill | `late narrow patient backoff client_once peer_once overdraft` | 79% | 83% |
| repair makes no plan, and peers repeat once | `hold_repair backoff peer_once` | 1% | 1%, p50 174 ms |
| repair makes no plan (a second partition in that run) | `hold_repair` | 0% | 0% |
| repair makes no plan while answers are 100 ms late | `yield_ms=100` | 77% | 52%; 1% after 50 s |
| the same, with narrower searches and slower repeats | `yield_ms=100 late narrow patient backoff` | 12% | **1%, p50 230 ms** |

"Refused" is the share that ran to the deadline of 10 s. Up to 1% do so with no fault.

Once the network had collapsed at 300 µs, neither holding repair for 20 s nor the narrower searches with the overdraft brought it back.
At 120 µs, holding repair took it from 84% to 32% within 15 s.

## The loops

1. **Repair starts it.** Within seconds of the cut, every shard has silent holders. Polls, nudges, listings and pulls begin together, and none waits for spare time.
   With repair held there is no collapse, whatever clients do. With clients at their quietest there is one. Which of repair's jobs costs most was not measured.
2. **Clients keep it up.** A late holder is written off and widens the search, as a dead one does. After 2 s the search goes on to 128 peers beyond the region, each of whose denials can widen it again.
   The budget for overload does not engage: it counts "busy" and reported queues, where these peers are only late, and it is forgotten in 5 s, where a client asks once in 20.
   In the planner's model, with holders 2 to 5 s late, a search makes 98 calls. `late` alone makes that 61, `narrow` 47, `patient` 48, and all three 35.
3. **Repeats grow with the load.** A ping is repeated about once a second until its patience ends, and patience grows with lateness, from 4.5 s to 45. `backoff` halved the pings in the collapse.

**A wrong guess.** In the tenth's collapse, peers' bytes fell by 60% while clients' calls rose, so the clients seemed to be the cause. The third row shows that they are not.

## Why the patch does not ship

- `yield_ms` stops all of repair, the rescue of a last copy too. It goes by a mean, so liars that answer a second late, or a slow line, could stop it for good.
  Even after the recovery, most peers were still held. No run measured how soon copies came back.
- A plan that comes 45 s late takes every shard for lost. When held repair was let go, that alone collapsed the network again, with no fault. `yield_ms` turns that rule off.
- `narrow`, `late` and `patient` change how a search gets past a crowd of liars. They pass the planner's own tests, but the tests of whole networks were not run. Alone they cure nothing.

## What to try next

Make the work for losses draw on the share whenever the cores are full, polls included: `pollGap` and `planNudges` ask for no spare time, and an urgent shard lifts the pause between plans.
Exempt only a shard that is down to one or two holders. Judge by `runqueue`, which no liar can sway. Then add the client's three changes and `backoff`, one at a time.
The rescue drills on starved cores are the test that such a bound can fail.
