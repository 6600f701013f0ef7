# What a table of 20,000 costs

**Decision.** A table is walked without sorting, recounted without garbage, and never copied whole by a peer's upkeep. No rule changes. [The musts for processor time](../docs/performance.md#processor-time-and-memory) are timed on small networks, where this gains little.

## The problem

Profiles of a gateway, of 100 peers and of a load were flat, as in [the last pass](cost-of-a-machine.md). But every profile of real peers had been of 2,000 at most, so a cost that grows with the table would not show.
Reading each use of the table found four such costs, and a profile of `experiments/readpath` a fifth: a new client's table took 22 ms, as much as ten traces.

## What each change gains by itself

The benchmarks are `routing`'s, among 20,000 peers. Old and new ran side by side, once, on a machine with ten times the work that it had cores for. So only the ratios count, and roughly.

| change | before | after |
| --- | --- | --- |
| the recount of hosts, which follows every change of contacts, hashes IPv4 addresses as words, in memory that it keeps (`BenchmarkSize`, 4 a host) | 1.3 ms, 163 KB | 0.47 ms, 41 KB |
| a walk cuts a bucket, which is in order already, at its first differing bit (`BenchmarkWalk`) | 50 µs | 20 µs |
| a client finds the entries that two sources have named by merging sorted lists, not in three maps; a bucket with all its hints is not searched for missing ones | 7.4% of `readpath -clients 100` | 4.8% |
| recalling old addresses, and counting hosts for the check of reach, read the table in place | copies of 2 MB each time, computed | none |
| a peer whose level keeps no mirror so far out is passed over before its distances are worked out | not timed: the benchmark's peers have the top level | |
| a refusal reads only the ID of a call that begins in the usual way | goodput at ten times capacity: 88, 88, 79% | 88, 89, 81%, on other seeds: no gain is shown |

A whole shortlist among 2,000 peers did not gain measurably. Half of it is `needOf`, whose distances are the rule itself. A table in which every host is over its bound still takes 14 ms to recount, where it took 18.

## Looked at, and left

| seen | why it stays |
| --- | --- |
| an idle peer's kernel wakes it about 50 times a second for 3 packets. Half are Go's monitor thread, which follows every timer, and takes a sixth of the time | Only a privileged process may slacken that one thread. As a batch job it would pass its policy to the threads that it starts. These peers were linked with C, which overstates it |
| a stopped timer at the top of Go's heap still wakes the process | By a trace of one peer, perhaps a tenth of an idle peer's wakings, and none of a busy one's. The cure leans on the runtime's internals |
| reading `/proc` for the queue is 4% of an unsettled idle peer | Raw calls would take 60 lines, for 0.2% of a core that 20 peers share |
| a peer pings its landmarks 1,500 times after the lab turns its delays on, which is its whole burst | It happens once, and fewer passes would change where peers end up |

**Wrong guesses.** I took pings for the cause of an idle peer's extra traffic. On 100 real peers they are 2.0 a second against the release's 1.8, or 0.3 kbit/s more.
And my first builds linked C, as `go build` does where it finds a compiler. Such a program cannot slacken its timers, so its profile blames the monitor thread too much.

## Beside the fifth release

[A later entry](beside-the-sixth-release.md#earlier-beside-the-fifth-release) has the runs, in turns with `a7c9ab9f`. The gateway, repair and the load ran side by side at `d774c3f0`, on seeds 10101 to 10103. That lacks the last changes to repair and the bridge.
The others are of `11df919e`, on 10111 to 10113: 500 peers on 26 threads, settled and then young, beside 100 peers on the other 6. The modelled rows are of `d774c3f0`; the release's modelled rows, the stock DHT and the searches were not run again.

- **Seed 10112 has no wait for the new program.** Its settled run passed the 300 s that I had allowed, while other tenants took 15% of the machine, and its young run passed the 215 s that were left. A run limit so near the usual 251 to 270 s was my mistake, but a stall is not ruled out. No time was left to repeat it.
- The new program's other runs took 46 to 69 s longer than the release's. Where was not traced. If it is before the traffic, its networks were older.
- Other tenants took 0.5 to 7% in the other settled runs. They took most in the release's first, whose p99 was 1,514 ms.

## What stands in the way

| must | median, over the release's | what the measurements show |
| --- | --- | --- |
| a gateway's trace, 0.75 | 1.07 | Replay and its proofs are 39% of the profile, and unpacking and checking the head 5%. The largest function, the VM's loop, has 10%. No small change finds a quarter |
| peers' time for a light trace, 0.7 | 0.62, not shown | The meter subtracts the idle rate, which at 100 requests a second is 4 ms for each, against the release's 2.3. If that upkeep pauses for clients, the gain is the meter's. With nothing subtracted, 500 peers under traffic took 0.74 to 0.86 times the release's time |
| for a first request, 0.5 | 0.54, with the same doubt | In the model it still asks 35 peers, each for a waking and a key agreement. [Fewer](fewer-calls.md#what-lost) add up to 110 ms at the p99 |
| a repaired MB, 0.7 | 1.31 | The peers took 50 to 52 s against 29 to 37, for 560 to 650 MB against 240 to 590. The meter counts all that they do, and [most is not the copying](resting-shards.md#what-it-gained) |
| a load, 0.8 | 0.84; the pairs gave 0.80, 1.07 and 1.09 | Peers' replays are 25% of all the time, their stores 11% and the collector 7% |
| an idle peer, 1 | 1.8 in time, 1.2 in bytes | **This is worse than [the last count](late-answers.md), and its cause in these runs was not traced.** On starved cores, 6 minutes after a load, a peer still made 0.59 plans and 0.47 polls a second, against 0.06 and 0.02, and was pulling copies. Its pings were 2.5 against 1.8 |
| goodput at ten times capacity, 90% | 88% | [Refusals](cheap-refusals.md) take about 9% of the core, of which 5 are system calls |
| no mirrors, a p99 of 400 ms | 433 ms | The floor is 391 for a client that the best honest holder has not met |
| a peer's memory, 64 MB | 64 MB among 500; 69 in a load on 300 machines | In a load, 40% of the heap is pools of buffers. Collecting sooner would cost the load processor time. Nothing was changed |
