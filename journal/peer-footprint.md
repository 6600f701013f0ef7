# A peer's memory and CPU

**Decision.** A peer runs on two processors, and lowers `GOGC` as its live heap grows, so that it has about 6 MB
of garbage at any size (`internal/host/runtime.go`). A memory limit [follows what is in use](#free-pages-not-bytes-in-flight). Bulk replies are short, and take no more memory than their length.

## The problem

A peer must stay under 60 MB resident, and should stay under 35. An idle one did: in a devnet of 24 peers and
1,100 blocks the median was 28 MB, of which 13 MB is the program's own pages, and 0.24% of a core over 20 s. But the
peak while blocks loaded was 54 MB for the median peer and 76 MB for the worst.

## What was tried

Each row is one `devnet --blocks 400 --block-interval 0`, read from `/proc`. The machine, a 32-core AMD EPYC, had
a load of 70 to 300 from other work. So the CPU column is rough, and only rows of one group compare.

| setting | peak, median peer, MB | peak, worst, MB | CPU of all peers, s |
| --- | --- | --- | --- |
| 32 processors | 56 | 84 | 111 |
| 2 processors | 44 | 58 | 74 |
| 1 processor | 39 | 54 | 82 |
| *all below on 2 processors, after a change to the transport* | | | |
| `GOGC=100` | 45 | 60 | 60 |
| `GOGC=200` | 58 | 70 | 54 |
| `GOGC=50` | 38 | 62 | 98 |
| memory limit 22 MiB | 33 | 52 | 119 |
| memory limit 32 MiB | 40 | 51 | 75 |
| memory limit 32 MiB, `GOGC=200` | 42 | 47 | 67 |
| *two runs of each, in turn* | | | |
| `GOGC=100` | 46, 45 | 70, 58 | 49, 48 |
| **`GOGC` from 100 down to 30, by live heap** | **40, 38** | **48, 49** | **62, 53** |

A memory limit does about as well here. But a busy peer may hold 16 MB of replies, and a limit near the live heap
doubled the CPU, as the row for 22 MiB shows. That would come just when clients are waiting. The sliding `GOGC`
has no such cliff, and costs 10 to 25% more CPU in a burst of writes. The peak is within 60 MB, and not within 35.

Under faults the peak was higher than in a devnet. [review.md](review.md) says what held it, and why a memory limit that
slides with the live heap was added.

One processor saves a little more, but then a reply to a client would wait for a block's replay. That was not measured.

## Metrics without the Prometheus library

A program that only serves one request had 6.8 MB resident, and 10.0 MB with `client_golang` v1.25.0 and its default
handler. A peer has only plain counters and gauges, so it writes the text format itself, in 20 lines.

## Where the rest goes

Heap profiles at each peer's peak, with 20 peers taking 1,200 blocks, had 11 MB live on average: 3.3 MB of items
being read, 1.8 MB in replays, 1.8 MB of replies to other peers, and 1.7 MB in the store's batch. A batch then gathered
up to 6 MB before it was stored, and up to 32 replays could overlap. Bounding those at 1 MB and 2 moved the peak only
from 42 to 40 MB for the median peer, and from 49 to 48 for the worst. It is kept for the worst case that it removes.

Loading is mostly verification. `devnet --once` took 167 s of CPU for 1,000 blocks on the loaded machine: 117 s in
peers, of which 44 s was replay and 18 s the store; 25 s in the archive; 12 s in the bridge. Held to two of that
machine's hyperthreads, 200 blocks took 40 s and 300 took 54 s, and 1,000 were under half done at 110 s.

## Repair sets the peak

With all of that, the workload `long/kill-holders` (48 real peers, 3,000 blocks, `wan`) still had a peer at 80 MB. Cut
to 2,000 blocks, and with heap profiling on, it gave 71 MB. In the five worst peers, replies to repair pulls were 69% of a
live heap of 24 to 31 MB. The sender's bound of 16 MB counted each reply's length, but such a reply is built by
doubling. The bound now counts capacity, and is 12 MB. The same 2,000 blocks, without profiling, then peaked at 59 MB, with
the median peer at 45. That is one run, and little margin. These processes also carry the lab's link shaping.

## At real weight

Peers with 1.6 to 3 GB had peaked at 62 MB in the median and 99 at worst, so the guess was that memory grows with the
items held. At that weight it was mostly wrong. A peer with 3 GB starts at 19 MB, of which 12 are the program's own pages, and
the old code served and repaired 3 GB within 45. The store did load whole indexes, but that would have told only
[near 20 GB](store.md#small-batches-and-large-shards). The peak follows the bytes in flight. The 99 MB was not reproduced.

Heap profiles of six peers at the peak of a load had 13 MB live on average: 5.0 in replies to pulls, 3.9 in items being read,
1.3 in the compressor and 1.2 in the store's batch. A repairing peer had 7.6 of 18 MB in two replays. So a reply is now made
once its size is known, pulls ask for 512 KB in place of 1 MB, and a peer's replay keeps nothing for tracing.
In single runs of a repair with no reads, the first of these took the source from 37 to 31 MB, and pulls of 384 KB took it on to 26.

Each cell is `VmHWM` in MB from one run of real processes, on loopback, on a machine with a load of 30 to 200.

| | `9f7c46b` | `b0c9e33` |
| --- | --- | --- |
| `devnet --peers 6 --blocks 5300`, which writes 1 GB to each: median, worst | not run | 41, 44 |
| an empty peer repairs 3 GB from a full one, while a client reads 15,000 blocks: source, repairer | 42, 44 | 39, 40 |
| five repair from it for 50 s, all at 50 Mbit/s, while a client reads: source, worst repairer | 45, 33 | 39, 33 |

`long/kill-holders`, at its full 3,000 blocks and with seed 311, had a median of 37 MB and a worst peer of 47 at `c468f1c`.
`devnet --peers 1000 --blocks 50` was ready in 29 s on 16 busy threads, with peaks of 23 MB in the median and 41 at worst, at `3568db7`.

A busy peer is thus within 60 MB, and **not within 35**. About 19 MB is fixed and 6 is garbage, which leaves 10 for
all that is in flight. A client's reply is a copy of a record that is cached too. The sender would have to read
pieces from the disk as it needs them for that to go.
[crowds.md](crowds.md#the-guess-tested) has the bounds on reads and audits that came later.

## A small heap

With `GOGC` at most 100, a peer with 3 MB live collected after every 3 MB. It may now reach 200. These are
`devnet --peers 100 --blocks 500` with `GOMAXPROCS=1`, in turn:

| most `GOGC` | collections | CPU of all peers, s | peak, median and worst, MB |
| --- | --- | --- | --- |
| 100 | 3,864; 3,722 | 54, 54 | 28, 32; 28, 33 |
| **200** | 2,054; 1,689 | 48, 37 | 30, 34; 29, 34 |

The second run at 200 had a quieter machine, so the first is the fairer.

The default `devnet --once` took 43 s on two busy threads at `b0c9e33`, and 79 s of CPU. Each block is run by the archive,
the bridge and eight peers, which is most of that, so the default of 1,000 blocks was left as it is.

## One peer in a hundred

In a backfill by 50 bridges on one-core machines (`96cc2d0`), 102 peers peaked at 48 MB or less, and one at 72.

**Cause.** A peer answered all of a backfill's pulls at once, up to the transport's 256. Each held its records, and then its reply,
before the sender's bound on replies counted it. Clients' reads and repair's pulls already took turns. Pulls pile up at whichever
peer falls behind for a few seconds, so only a rare one shows it. Since `d6b4143` three are read at a time. The others wait with
nothing in hand, and cost no read if their caller gives up.

The same commit closed a smaller hole. The lock on replies over 512 KiB was let go before the item was stored, so every batch could
keep one behind a slow write. Now one is pulled while one waits for the disk.

Each figure below is one run of 24 `lab machine` on loopback, two to a thread, with 48 peers and 4,000 blocks (seed 71). A temporary
build sampled the heap, and stalled the disks of a quarter of the peers. The machine had a load of 25 to 150 from other work.

| worst peer's `VmHWM`, MB | before | after |
| --- | --- | --- |
| no fault, five runs each | **66**, 51, **62**, 52, **61** | 53, 51, 53, 52, 52 |
| reads or syncs stall for 8 s | **71**, and 63 among the stalled | 51 |
| the same, with 1,200 blocks of three times the size (seed 72) | **67** | 52 |
| two busy loops on a peer's thread, 8 s at a time | 55 | 55 |
| large reads stall for 2.5 s, or take 200 ms | 58 | not run |
| `SIGSTOP` for 2.5 s; syncs stall for 2.5 s | 47; 51 | not run |

    go test ./internal/admit -run '^$' -bench Stalled -benchtime 1x

| 200 pulls meet a stall of 2 s, two runs each | before | after |
| --- | --- | --- |
| items of 200 KB | 104, 122 | 35, 33 |
| items of 1 MB | 239, 254 | 41, 43 |

In the two largest heap profiles with slow reads, answers to pulls were 64% and 78% of the live heap. The peers at 71 and 66 had no fault of their own, and no
profile was taken of them. They had 217 and 146 goroutines at the peak, as the stalled ones had. So the 72 MB is explained by its likeness to these, and not by a record of its own.

The cost is within this machine's noise. Without faults the load took 48 to 61 s before and 52 to 65 after, or 6% more in the mean, with 3% more CPU.
In the three pairs with faults it took 4 to 15% less time.

**Wrong guesses.** A replay runs on values before they are proved, so a liar's changed byte might have sent it deep. But of 15,000 bundles with a changed byte
none allocated 2 MB, and the worst of the 600 true ones took 3.2. Frames grow as their bytes come, and not to the length announced.
Lowering the least memory limit from 36 to 30 MiB moved the median peak from 44 to 43 MB and the worst hardly at all, for 7% more CPU (two runs). It was not kept.

**What is left.** The median in such a load is 44 MB, so **the aim of 35 is still missed**. The largest live heap since the change was 24 MB, of which 17 were items
being taken in. By the code's limits, with the default chain's blocks, the parts could be:

| holder | limit | about, MB |
| --- | --- | --- |
| a backfill's pulls, with their code unpacked | 15 of 512 KiB | 15 |
| items gathered for the store, and manifests | 11 batches | 8 |
| replies kept for sending | 12 MiB; 6 for a backfill | 13 |
| replies being made | 3 for a backfill, 1 for repair, 3 for clients | 9 |
| repair's pulls | 6, and 3 for last copies | 9 |
| replays | 2 for a backfill, 2 for repair and audits | 8 |
| the cache of records | 6 MiB | 6 |
| the store's batch, recent index entries, code | | 3 |

Resident memory is about the live heap and 28 MB. So **60 MB is measured, and does not follow from the limits**: a backfill, a repair and a crowd, each at
its limit on one peer, would pass it. So could a sender that means to, since one item may unpack to 15 MiB before it is checked. One budget of bytes for all
of these would mend both. It was not built, because a slow sender must not be able to hold it. The next section has what it could save in an ordinary backfill.

## Free pages, not bytes in flight

**Decision.** The memory limit is the live heap, the runtime's stacks and tables, and 8 MiB, or 24 MiB if that is more. It had been 36 MiB, or the live heap and 14.
That takes 3 to 4 MB off a backfill's peak. There is still no shared budget of bytes.

    tracewell devnet --peers 12 --blocks 1000 --block-interval 0 --once --seed 911

All runs were on four threads of a busy machine, where one build's CPU varied from 68 to 108 s. A static build has 14 MB of the program's own pages resident, and the runtime's
tables take about 3. The live heap is usually near 7 MB, and 11 at its peak. With garbage that seldom reached the old limit, so the runtime kept the pages that each burst had freed.

Of the live heap at the peak (16 peers, 1,500 blocks, seed 901), 24% was items being read, with their code, and 21% replays. The compressor was 12%, replies to pulls 11%, and pieces not yet read 5%.

| in turn, on seeds 911 to 913 | median peer, MB | worst, MB | CPU of all peers, s | whole run, s |
| --- | --- | --- | --- | --- |
| `a300edb` | 41.7, 41.4, 40.4 | 44, 44, 47 | 108, 101, 68 | 41, 37, 26 |
| three pulls at once for all batches together, as a tight budget would allow | 39.9, 40.3, 39.8 | 47, 45, 43 | 106, 82, 73 | 40, 31, 28 |
| Zstandard's fastest level, whose tables are 1 MB smaller | 40.1, 39.7, 38.6 | 46, 47, 45 | 96, 80, 67 | 37, 31, 26 |
| both, with one replay, one reply at a time and pulls of 256 KiB | 37.1, 36.6, 35.9 | 41, 42, 42 | 115, 91, 76 | 42, 34, 29 |
| 4 MB of garbage | 40.5, 37.6, 37.5 | 48, 42, 43 | 117, 85, 80 | 41, 31, 29 |
| unmapping the program's pages after the start | 40.2, 39.1, 38.5 | 44, 43, 43 | 99, 87, 75 | 37, 32, 28 |
| a least limit of 24 MiB | 36.0, 35.4, 35.5 | 39, 38, 37 | 114, 82, 73 | 42, 31, 28 |

So the guess that bytes in flight make the peak was mostly wrong for this load: a budget saves 1 MB, and the tightest limits on everything miss 35 too. The fastest level does nothing for the worst peer,
and would change the code that clients download. Unmapped pages stay in the page cache, so that lowers the figure and frees nothing.

To compare CPU, four builds ran side by side on the same threads, on seeds 921 to 924:

| limit | median peer, MB | worst, MB | CPU, against the first row |
| --- | --- | --- | --- |
| 36 MiB, or live and 14 | 41.6, 42.9, 41.5, 41.6 | 46, 47, 44, 48 | |
| 24 MiB, or live and 14 | 36.6, 38.0, 36.1, 36.4 | 40, 41, 39, 44 | +9, +6, +8, -1% |
| **24 MiB, or live, stacks, tables and 8** | 37.3, 40.3, 37.4, 38.9 | 45, 42, 39, 42 | -2, +4, +3, +1% |
| the same with 7, without seed 921 | 39.3, 36.2, 37.4 | 42, 42, 41 | +6, +7, 0% |

The second row saves more, but a crowd's stacks could use up its 14 MiB, and the collector would then run without pause. The third cannot be squeezed in that way. It was then checked on new seeds:

| before / after | median peer, MB | worst, MB | CPU, s | time |
| --- | --- | --- | --- | --- |
| in turn, 941 to 943 | 39.9 / 37.0, 40.4 / 36.7, 40.3 / 36.0 | 47 / 39, 43 / 39, 45 / 41 | 84 / 87, 73 / 91, 84 / 84 | 32 / 32, 28 / 34, 32 / 32 s |
| side by side, 944 and 945 | 41.1 / 37.4, 40.9 / 37.3 | 44 / 40, 47 / 38 | 89 / 92, 81 / 81 | 60 / 61, 55 / 55 s |
| the lab in turn, 931 to 933: 32 peers, 600 blocks, churn, 40 requests a second | 36.6 / 34.5, 35.9 / 34.3, 35.8 / 34.3 | 44 / 44, 45 / 38, 42 / 42 | 74 / 74, 75 / 80, 70 / 82 | warm p99 499 / 517, 622 / 502, 514 / 493 ms |

`BenchmarkCrowd` was about the same or lower in five of its cases, over three runs. With 400 different bundles of 4 MB it rose, from 45, 46 and 48 MB to 49, 48 and 48.

**The aim of 35 is still missed in a backfill, and 60 is still measured and not implied by the limits.** One run before the change tried many kinds of work at once (seed 904): 16 peers, blocks of three times
the size every 200 ms, a hot transaction, and a fifth of the peers each killed, wiped and paused. The worst peer had 50 MB, with the profiler linked in. That run overloaded its four threads, and 43 of 500 blocks were not stored by its end.
