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

So all of this gains nothing sure at the p99 after a mass death, where most slow traces meet two or three dead peers in a row. [earlier-figures.md](earlier-figures.md#simulated) has the figures on new seeds.

## What failed

| idea | result |
| --- | --- |
| A client takes a host for down once two of its peers have failed | 402 against 403 in the lab, after a mass death, with steps 3 and 4 added at the same time. A search seldom proves two peers of one host silent |
| The first silence in a locator's search asks two more peers, not one | 377 against 381. That is noise, and lateness would add work |

## Pushers and old tables

Each figure is of one run, on a seed that I tuned on. The model has 2,000 peers, 1,000 clients and no mirrors. The lab has 200 peers.

| change | where | before | after | kept |
| --- | --- | --- | --- | --- |
| If a client rejects the named pusher, it joins the one that its own table picks. That was 12% of traces | lab, no mirrors | 110 / 360 | 108 / 365 | yes |
| The pusher is chosen for the trace's length, and not for 120 KB | model | 109 / 388 | 109 / 374 | yes |
| A client whose round trips contradict its hints checks one slice, and renews all if peers have moved | lab, 80 to 100 s into a new network | 167 / 472, 206 KB | 135 / 423, 170 KB | yes |
| A client renews a quarter of its table whenever a listed peer is silent or lacks the item, or a carrier names another pusher | lab, while mirrors fill | 111 / 464, 8.6 peers asked | 113 / 478, 10.1 asked | no: [patch](../experiments/readpath/eager-renewal.patch) |
| A push that is due over 100 ms after its locator is raced at once | model | 109 / 375, 134 KB | 109 / 364, 138 KB | no, since bytes are at their limit: [patch](../experiments/readpath/race-far-pushes.patch) |
| After a missed push, a near standby is read though a far owner is being raced | model | 109 / 375 | 109 / 375 | no; in the same patch |
| Guessed sizes fill a first flight at a half, and not two thirds | model | 109 / 374, 135 KB | 109 / 378, 139 KB | no |
| A pusher allows no better rival | model | 135 KB | 134 KB | no |

The first change was measured together with the fourth, and the third together with the first.
Word of dead peers gains a client little: the carrier already picks the pusher from a fresher table, and a locator is asked of three.
In the model, over half of the slowest 2% have a pusher that is dead or lies and is not yet marked. Most others are long traces from afar.

With notaries that are dead, a client's later tries ask one and not three. Once peers have refused its certificate, it takes no challenge for a failed push until a peer has taken a new one.
The first took the peers asked from 9.8 to 8.8. The second gained little: lying notaries still cost 1.6 times the third release's bytes, so my guess at the cause was mostly wrong. Both were measured with other changes, on other seeds.

**A liar's slice.** With all of the above, seed 9601 had a p99 of 556 ms at 500 peers with no mirrors, where 9602 and 9603 had 360 and 335. Half of its slowest traces first asked only honest peers that held nothing.
A misrouter had given the client a slice, an honest sample had contradicted it, and the client had no third source. It kept "all the copies together", which was the liar's alone. That was 10 slices of 6,543.
The sample's source is now asked for a whole copy too. That seed then had 383 ms. [The published figures](earlier-figures.md#simulated) are of three later seeds.

## What is left

- With every notary lying, peers send 1.6 times the third release's bytes. The calls of that case have not been logged.
- In a network's first minutes, mirrors are listed before they are filled. In the lab that was 9% of pushes, and three quarters of the slowest 2%.
- A push that comes before any locator is dropped by the client's router. That happens when the nearest carrier passes the warrant on and its own answer is lost.
- A false mirror still gets the tail of a long reply, where the only other owners are farther.
- The lab fills no place past the eighth before its traffic, and shortlists leave those places out.
