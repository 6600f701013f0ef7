# One runner, two worlds, and a checker that does not use the verifier

## The problem

The promises had to be checked on real processes, where CPU, memory, fsync and SIGSTOP are real, and in
simulation, where hours pass in minutes and 20,000 peers fit. Two runners would drift apart, and a checker
that asked the product's verifier whether data was right could not notice a broken verifier.

## What was built

- **A plan before the run.** Every random choice (who lies, who leaves and when, who is cut off) is made up
  front from the seed. Only `kill_holders` and `surround` look at the running network.
- **A `World` interface** for peers, disks and weather. The runner, the clients, the bridge and the dishonest
  wrappers are the same code in both worlds.
- **One set of addresses.** Peers and clients see 10.0.0.0/8 in both worlds, and a real socket translates to
  127.0.0.0/8 and a free block of ports. Regions and line speeds are drawn from the untranslated address, so a
  seed gives the same network in both. A peer that is told a false address cannot send outside the run.
- **A catalog.** The lab digests each part as the bridge reads it from the archive. Parts that clients consume,
  and every record on every honest disk, are compared with that.
- **A history, then a report.** The runner judges nothing. The report is a function of `history.jsonl`.

The same workload and seed in both worlds, on a machine that other work kept at a load of about 70 on 32 cores:

| `small/disks`, seed 5 | warm p50 | warm p99 | worst freshness | upkeep a peer | fewest copies |
| --- | --- | --- | --- | --- | --- |
| simulated | 162 ms | 662 ms | 4.5 s | 381 kbit/s | 8 |
| real processes | 171 ms | 612 ms | 4.7 s | 344 kbit/s | 6 |

The last column was a finding: five recent bundles stayed at 6 or 7 copies through 180 s of settling.

## The checker can fail

Each fault is compiled into a copy of the product with `go test -overlay`. Wrappers could have dropped fsync
and repair, but not a hash check or a ban, which have no seam, and should have none. At commit c247e98:

| fault | workload | report |
| --- | --- | --- |
| tape, transaction and receipt hashes unchecked | 977 requests, 40% junk | 6 wrong answers, 22 of 947 invalid responses undetected, 10 honest peers banned |
| no fsync before a receipt | all peers lose power | 100 of 100 blocks lost |
| repair off | churn of 20 an hour for 15 minutes | 15 of 30 blocks lost |
| no ban | 977 requests, 40% junk | 5,070 requests to dropped peers |

Six wrong answers is few enough that a run could have none by chance, so that workload was then doubled.

## Wrong guesses

- **"Every copy is back" is not "8 honest copies".** A misrouter serves what it holds and passes audits, so
  repair rightly counts it, and the sweep rightly does not. With one misrouter among 20 peers, the load and the
  settle each waited out their limits, and a 16 s workload took 279 s. Those waits now count misrouters' copies.
- **A drip that resets is no drip.** The wrapper held a reply's packets back, the peer inside forgot the reply
  after 3 s, and it reset the call at the next pull. That freed the client early. A test of the rate found it,
  and the wrapper now drops those resets.
- **`forget` keeps its data.** The wrapper never yields an item, and the sweep ignores its disk. A peer that
  really kept nothing would need invented digests, which are easier to see through than true ones.

## First results

All twelve small workloads kept every promise in simulation on five seeds each, with never fewer than 6 honest copies
at the sweep. On real processes, `long/kill-holders` killed 7 of a block's 8 holders among 48 peers with 3,000
full-size blocks, on `wan`. The block had 5 copies again after 27 s and 8 after 87 s, and none of 154 requests was
refused. The largest peer reached 74 MB of resident memory in that run, load included.

## A run on a thousand machines, against the clock

Machines are held for a fixed time, so the lab had to stop wasting it.

- **The traffic's start is given later.** A time fixed beforehand had to allow for the slowest load. Each history now has its own
  clock, and collecting shifts it.
- **The reference is computed beforehand.** The merge used to run the whole chain again. `lab reference` does that while the machines
  run, and keeps each answer's digest and each requested part's. Parts' digests add up, so any run of them can be checked. It took 277 s of CPU for
  40,000 blocks and 14,400 requests. Writing and judging invented records of the full size then took 22 s.
  Having each machine answer for its own range was weighed, but popular blocks crowd a few ranges,
  and what clients took from liars is known only afterwards.
- **Peers start before the range is built**, and under `nice`. The time to build depends on the range's place and the
  processor, and a bridge that began without the late machines' peers would leave them to repair.
- **The range's state is dropped once its items are built.** The last of 1,000 machines took 40 s, peaked at 1.8 GB, and kept 464 MB.

### Two savings that weakened a check

A [review](review.md) found both, and both were undone.

- **The sweep repeated four of a machine's requests** from `45aa80f`, since the reference had their answers. But requests favour popular
  blocks, which caches may hold. The plan now draws two blocks of each machine's range from the seed, to be traced whole and by the hash of
  their first transactions. The runner, the reference and the merge take them from there. So `lab reference` needs `--machine-count`, and
  the merge refuses a reference for another number.
- **Repair was timed by what peers list** from `f55418f`, and a damaged copy stays listed until it is read. Every 5 s each peer is asked about 256 blocks.
  Reading them all is costly because of those that it lacks: each "not here" searches its table. Now every listed copy is read each time, and no other.
  Reading a copy only when it first appears would miss later damage.

| one peer with 2 small blocks of the 256, on a disk in memory, and 1,419 peers in its table; three runs | time for one round | counts a damaged copy |
| --- | --- | --- |
| read all | 3.2 to 3.6 ms | no |
| list | 0.05 to 0.07 ms | yes |
| list, and read what is listed | 0.07 to 0.11 ms | no |
