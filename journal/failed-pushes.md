# What a failed push costs

**Decision.** A client knows when a push should begin, and reads a standby as soon as it has not. Mirrors rank behind owners that are about as near. A long reply from afar is split at the first flight.
No word of dead peers is passed between nodes, so there is nothing new for a liar to say. [The rules](../docs/protocol/reading.md#passing-a-read-on).

## The problem

With no mirrors, the p99 was 451 and 603 ms, against a must of 450 and a floor of 247. Each call of the slowest traces was logged, in the lab and in `experiments/readpath`.

- In the lab's worse seed, most were far from both holders, and the pusher was a misrouter that claimed a mirror, the fastest line and the least height. It was where it said, and passed audits of what it owned. Its mark takes 10 minutes.
- A push should come about 30 ms after a far locator, but the client gave it a whole round trip of 185 ms.
- Replies of 230 to 280 KB paid a round trip for their last pieces. The planner did not know of the first flight's limit.
- One warrant in ten drew two pushes, and 7% met a pusher whose budget for certificates was spent.

## What each step gains

Times are p50 / p99 in ms, from one run each, on the seeds that I tuned on. Runs of one build differ by about 10 ms at the p99, so the small steps are within the noise.
The *model* has 2,000 peers and 600 clients. The *lab* has 200 peers, 1,000 clients and 120 requests a second for 48 s. The rows add up.

| step | model, no mirrors | model, a fifth dead | model, warm | lab, no mirrors, seed 9102 | lab, warm, seed 101 |
| --- | --- | --- | --- | --- | --- |
| before | 111 / 406 | 118 / 370 | 101 / 237 | 117 / 607, 159 KB | |
| 1. a standby is read once the push is late | 111 / 393 | 117 / 381 | | | |
| 2. the first flight's limit is planned for | 111 / 375 | 118 / 373 | 101 / 229 | | |
| 3. a mirror's round trip counts a quarter more | | | 101 / 232 | 120 / 425, 165 KB | |
| 4. warrants from any client that has a place | | | 101 / 228 | | 107 / 219, 164 KB |
| 5. a carrier that is the best holder names itself; strays are always echoed; a third in place of the quarter; the client works out a pusher that is not named | | | | 114 / 427, 160 KB | 103 / 224, 154 KB |

Steps 1 and 3 were not told apart in the lab. A first build of steps 1 and 2 forgot to wake the planner for a late push, and gave 119 / 590 there. So step 2 gains little in the lab.
After step 5, 1% of warrants meet a spent budget and 8% draw two pushes, though that was another workload than the first count.

Two more steps were each added alone, in the model with a fifth of the hosts dead and 1,200 clients:

| step | p99 | KB |
| --- | --- | --- |
| steps 1 to 5 | 381 | 134 |
| two standbys are read, if they are over 60 ms away | 367 | 140 |
| a site that has failed to give the locator is raced from the start | 375 | 135 |

So all of this gains nothing sure at the p99 after a mass death, where most slow traces meet two or three dead peers in a row. [fifth-release.md](fifth-release.md#simulated) has the figures on new seeds.

## What failed

| idea | result |
| --- | --- |
| A client takes a host for down once two of its peers have failed | 402 against 403 in the lab, after a mass death, with steps 3 and 4 added at the same time. A search seldom proves two peers of one host silent |
| The first silence in a locator's search asks two more peers, not one | 377 against 381. That is noise, and lateness would add work |

## What is left

- Peers send up to 1.22 times the third release's bytes. Carriers' tables still disagree. A pusher that allowed no better rival would end most double pushes, and was not timed again.
- With every notary lying, peers send 1.7 times the third release's bytes. The likely cause is step 1: a client with a false certificate takes each challenge for a failed push, and reads standbys too. It could wait until a peer has taken its certificate.
- A false mirror still gets the tail of a long reply, where the only other owners are farther.
- The lab fills no place past the eighth before its traffic, and shortlists leave those places out.
