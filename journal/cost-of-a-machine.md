# What a peer and a gateway cost

**Decision.** A peer whose shards all have 12 copies pings half as often, [which a review undid](review-of-mirrors-and-cost.md), and some waste goes. Replay, the gateway and its refusals stay as they are: their profiles have nothing large left.

## The meter

`experiments/rest` read the lab's meter, which starts with the traffic, 5 s after the load. So the manual's 200 kbit/s at rest were first audits. It now reads the peers' clocks and the kernel's count of bytes from outside, in a window with no requests.
The network settles under its lines' limits first. The same program times any release, and none of the fall from 200 is a gain.

The lab's own wait for mirrors still limits no line. Workloads are specified so, and both releases are timed that way in the rows for a young and a settled network.

`experiments/load` had a fault too. Since identities are anchored, its peers searched for keys during the load, which was 29% of its profile. Its network now has no anchoring.

## A peer at rest

Bytes were counted by their caller among 100 simulated peers, a fifth of them liars, from 8 to 13 minutes after the load.

| kbit/s for each peer | with the region | now |
| --- | --- | --- |
| pings | 5.0, in 6.4 sends a second | 3.2, in 4.0 |
| whole audits, those of mirrors included | 3.5 | 1.6 |
| spot checks | 1.9 | 2.0 |
| the patrol's heads | 1.5 | 1.4 |
| all | 13.5 | 9.7 |

So the 25 kbit/s that [the region's entry](region.md#what-it-costs) gives were of a network that had not settled: here the fourth minute had 28, and the ninth 12.5.
The count leaves out the minutes in which failing drippers are audited again, since it counts their replies before they are throttled.

**Pings.** The region took a peer's partners from 19 to 29. But with 12 copies it takes five deaths to fall under eight, and the first that is noticed has all neighbours pinged at once. So such a peer pings every 20 s.
A lone death then shows in 25 s, not 15. A peer with surplus keeps the old pace, since that copy waits for fresh pongs before it stops counting.

| not built | why |
| --- | --- |
| the holders of spare copies follow two owners, as mirrors do | if the owners are liars that pass audits, nobody would recruit the region's newcomers, which is what the region is for |
| one ping serves both neighbours | a ping is not authenticated, and has no status |
| only the nearest 16 are pinged every 10 s | the few holders of a scarce shard can be the farthest |

In real peers 2.5 minutes after a load, repair's plans were 37% of the time, the scrub 17%, the scheduler 14%, and the gauge of starvation 5%. That gauge now reads `/proc/stat` only after the process has waited.

## Where the time goes

All are `perf` profiles on a Xeon of 2.1 GHz.

| a gateway's trace, 2.3 ms | share | what would cut it |
| --- | --- | --- |
| the VM, and the state that it reads | 25% | [a translator lost](translation.md) |
| SHA-256 and the tape | 19% | 16 lanes would save about 4%, and run code that is not yet proved |
| Keccak, Zstandard and AES-GCM | 8% | |
| system calls | 5% | |
| growing stacks; reading the clock | 3%; 2% | larger first stacks [gained nothing](cost-of-rest.md#what-failed) |
| the transport, planning, HTTP, copies and allocation | 38% | no function has 3% |

The target of 0.75 needs half of replay and hashing, or two thirds of the last row. **It is missed**, and I changed nothing there.

| peers under light clients' traces | share |
| --- | --- |
| the handler | 21%, of which the store 8, and passing on and redeeming warrants 8 |
| the scheduler and the runtime's monitor | 16% |
| repair's plans, which go on meanwhile | 11% |
| sending, through the lab's emulation | 10% |
| receiving, and the emulation's queue | 13% |
| sealing and key agreements | 6% |
| the collector | 5% |

A trace wakes about seven peers, and most of each waking is spent around the handler.

In a load on 100 one-core machines, the collector had 18% of the peers' time. Of their garbage, 7% was choosing mirrors, and 4% a compressor that audits made anew only to learn how long some code was when packed. Both are gone.
Another 15 to 20% refills pools, which each collection empties. To keep those would add to the peak memory, which has no room.

## Refusals

At ten times its capacity, a gateway on a quiet core kept 85% of its goodput. The target of 90% allows a refusal 1.1% of a trace's time, or 25 µs. It takes about 40.

| of the core | share |
| --- | --- |
| the system calls of all connections | 3.8% |
| `net/http` | about 6%, and its goroutines' scheduling |
| reading the request's ID, and writing the refusal | 2.3% |

A refusal that was encoded once would gain about one point. Only answering below `net/http` could reach 90%, with a second parser of HTTP that runs only in an overload. Neither was built.

## Memory

Linking go-ethereum added 4.5 MB of the program's own pages to every process, and 1.3 MB of heap. The pages are shared by a machine's peers, but count in each one's peak.

## Beside the fifth release

[performance.md](../docs/performance.md#on-real-processes) has the runs, of `89e43bb9`, which has the other changes of that day too. **Every must for processor time is missed.** A resting peer's bytes are level with the release's again.

- A gateway's trace cost 7 to 12% more than the release's. That is probably the fuller machine: taking turns at the same bursts on four cores, the release took 1,850 µs and `8474a0e3` 1,885, in one run.
- At ten times its capacity it kept 58 to 72% there, against the 85% above. Its thread may have shared a core with the callers, and the rest of the machine was full.
- The load's bridges ended after 50 s, and the release's after 20. Its peers' time includes what repair did for the region meanwhile, which was not told apart.
- `experiments/beside` asks too much of 32 threads. The release's young runs had a p99 of 1.3 to 2.2 s, where alone they have 0.6. The new program's young runs took over a minute longer,
  and its settled ones were stopped after 315 s, with no report. I had tried the script only with 40 peers. Each run of 500 peers needs the machine to itself, by `experiments/readpath/rows`.
