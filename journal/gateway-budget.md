# One budget for a gateway

**Decision.** Requests share the cores and 208 MiB, and the smaller demand goes first for both (`internal/budget`). Answers stream. It replaces the 256 turns and the room for bodies of [gateway-requests.md](gateway-requests.md).

## The problem

The gateway counted requests, not what they cost. Gas bounds neither memory nor output: 100 gas passes on a megabyte, 30 million fill 90 MB of transient storage, and one block's transactions can return 400 MB.

`BenchmarkHeavyCallers` runs a real gateway with `GOMAXPROCS=2`, sends it one kind of heavy request from many callers, and traces an ordinary block every 200 ms beside them.
Each figure is one run, on a machine whose load was 15 to 200, so only large differences count.

| callers | b6ef0fa: peak MB | slowest ordinary, s | now: peak MB | slowest ordinary, s | the heavy ones, before; now |
| --- | --- | --- | --- | --- | --- |
| 64 of 140 calls with 1 MB of input | 8,697 | 3.9 | 349 | 0.58 | all refused; all get their 280 MB |
| 64 of the same, explained | 8,694 | 4.1 | 47 | 0.05 | refused after 6 s; after 0.07 s |
| 256 of 30 million gas of hashing | 39 | 23, all refused | 74 | 0.34 | none in a minute; 12 answered, and most others refused in 0.9 s |
| the same, in 16 blocks | 53 | 8.2, one refused | 79 | 0.30 | 16 after 20 s, and the peers blamed for the rest; 3, and the gateway blamed |
| 256 that never read | 27,107 | 17, all refused | 348 | 0.57 | |
| 64 of transient storage | 8,249 | 5.1 | 335 | 0.05 | all after 22 s; 20, the rest refused at 7.5 s |
| 16 of 650,000 logs | 13,629 | 4.4 | 334 | 0.25 | all answered |
| 4 of a block with 380 MB of outputs | 526 | 0.03 | 77 | 0.03 | all answered |
| 64 of 32 blocks of 12 MB | 1,013 | 2.8 | 388 | 0.28 | all; 31. Earlier runs answered 13 to 47 |
| 64 of 5 MB of `params` | 848 | 0.50 | 180 | 0.16 | 56 got HTTP 503; all get their error |
| 1,000 batches of 16 ranges of logs | not run | | 316 | 0.51 | all refused, the last at 9.3 s |

Most peaks are now the collector's limit of 320 MiB, not what is alive.

## The design

**Cores.** The VM reports work about once a millisecond, and a heavier task gives way there. Work is gas, but an instruction that touches the state counts for 100: its price is for a disk, and by gas an
ordinary block would rank behind 40 ms of hashing. Replay records each transaction's work and memory, so a trace knows both before it starts. Equal tasks run in order, by turns among hosts; shared evenly, all 256 would be late.
The measured pace tells which cannot finish, and those are refused at once.

**Memory.** A task grows only if eight times its size stays free, as a switch shares its buffer among queues. Waiters may hold a quarter in all, and past that the youngest is refused, so growth cannot deadlock.
A paused caller is cut off only when someone waits.

**Call trees.** geth's JSON has a call's output before its inner calls, so a frame cannot be written when it begins.

| option | why not |
| --- | --- |
| write members in another order | no longer geth's bytes, which the oracle compares |
| one run for outcomes, and one for inputs | outputs alone can be 250 MB, and every ordinary trace would run twice |
| **a run for each page of frames** | chosen. An ordinary tree is one page. Pages grow with a run's work, so the runs cost about as much as the writing |

## Wrong guesses, and what each fix gained

| first version | measured | fix | after |
| --- | --- | --- | --- |
| memory is charged when a tick reports it | 256 paused readers held 445 MB alive, while they waited for leave to hold it | count it at once; a rerun announces its needs | 256 MB peak |
| every transaction of a replay queues for a core | 6.3 to 6.6 ms of CPU for an uncached trace | light tasks never queue | 4.9 to 5.0 |
| one thread more than the cores, so that packets are seen at once | slowest ordinary 42, 154 and 275 ms with it; 42, 151 and 347 without. It added 11 to 20% to a trace's CPU | removed | |
| a body is paid for, and later its arguments | 64 long bodies held everything, and all waited until the deadline | pay once | all answered |
| a block that is pinned is not a waiter's | 58 of 64 waited until the deadline | it is | 38 answered |
| each part of a batch is a light task | 1,000 batches of ranges took 2.2 GB of goroutines, and the gateway was still at work two minutes later | a batch pays for them, and weighs as much as they may | 333 MB |
| cores and memory are all that requests share | an ordinary one waited 0.3 to 5 s on the line, beside 32 fetches of 12 MB | the transport ranks long reads lower | 0.28 s |
| ordinary waiters are never refused | 200 that grew together deadlocked, in the package's test | they have a sixteenth of their own | |

## What is left

- Under the flood of batches, refusals reached their callers after 9 s, not 8. [One cause](client-timing.md#two-late-refusals) is gone.
- A replay's work is not known before it runs. So most refusals of such tasks come at the deadline. [They now take turns](bugs/heavy-callers-stall.md), so that some finish.

## The CPU of an ordinary trace

A gateway with `GOMAXPROCS=1` and 8 callers traced uncached transactions by hash, alternately with b6ef0fa's. Figures are ms of the process's CPU for a trace.

| peers | b6ef0fa | now |
| --- | --- | --- |
| a devnet of 24 | 4.12; 4.67; 4.39 | 3.90; 3.65; 3.59 |
| `BenchmarkUncachedTraces`, whose peers give no hints, so that the client asks widely | 3.72; 3.87; 3.99 | 4.69; 4.88; 5.00 |

So it is 1.06 to 1.28 times as fast on a devnet, where the goal was 1.5, and 0.8 times without hints. The second column includes the new read path and transport. Running the collector at five times the live heap,
and not twice, gave 6 to 13% by itself. In the benchmark's profile replay is 28%, the locator's fetch 13%, planning 10%, system calls 11% and allocation 12%: the rest of the gain is not in the VM. [gateway-cpu.md](gateway-cpu.md) has what came next, and the command that replaced that benchmark.
