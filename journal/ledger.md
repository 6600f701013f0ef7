# How a small machine reaches block 2,000,000

**Decision.** The ledger's contracts are real Solidity, and a model in Go stands beside them: one array
of numbers, which each transaction changes as its contract will. A worker runs the model to the block it
wants, writes the state out, and executes only its own range.

All figures are from an AMD EPYC with 32 threads that other work was loading heavily, with load averages
of 15 to 110. Compare figures within a table.

## The problem

A backfill splits 2 million blocks among machines with one core. Each needs the state tree before its
range within about two minutes, and every state root must follow from the block before.

## Options

    go test -run - -bench 'Block|Jump' -cpu 1 ./internal/larchain/ledger

| way to get past one block | time | for 2 million |
| --- | --- | --- |
| the VM on flat state, with no tree | 2,960 µs | 99 min, extrapolated |
| the model, encoding each transaction | 112 µs | 3.7 min, extrapolated |
| **the model alone** | **5.7 to 10.2 µs** | **24 s, measured with the tree of 813,231 keys** |

The middle row is why an action hands over its transaction as a function, which is called only when
somebody wants the block. Three other ways were weighed, and not built:

- *Snapshots.* At 3 ms a block, two minutes cover 40,000 blocks. That means 50 snapshots of 370,000
  keys or more, to be copied to every machine.
- *Independent lanes.* They divide the time by the number of cores, and the worker has one.
- *State by formula.* A swap's result depends on every earlier swap in its pair, so the contracts would
  have to be made trivial.

The price of a model is that each rule is written twice, and the two can drift. So the check is part of
every run: `Ledger.Run` starts each stretch of 16 to 256 blocks from the model's state, executes it on the
VM, and fails unless both changed the same keys to the same values. The same mechanism makes execution
parallel. Free gas matters here: if balances depended on gas used, the model would have to be the VM.

Header hashes chain, so no formula gives them. One full run writes an index with a header and a root for
each epoch, and a worker starts from the header before its range.

    tracewell larchain index --seed 1 --blocks 2000000 --out ledger.index

That took 17 minutes, 11,000 s of CPU and 10 GB at its peak, for a file of 700 KB. The model agreed with the VM in
every stretch. From the index, one core opened blocks 1,998,001 to 2,000,000 in 24 s, and built their
bundles in 14 s more, with a peak of 1.4 GB resident. Their tapes average 157 kB.

## Reaching the sizes

The contracts import OpenZeppelin, which gives the hot ones real bulk: roles, timelocks, permits, votes.
With the optimizer at a million runs they first came to 17.2 to 17.9 KB, and at 200 runs to 13.1 to
14.3 KB. More features of the kind that such protocols have brought them to 23.6 to 24.5 KB. They deflate
by 2.2 to 2.4 times.

| mix, seed 1, 3,000 blocks | witness a block | with code inlined | hot blocks |
| --- | --- | --- | --- |
| 42% swaps; each block hot with fixed odds | 165 kB | 298 kB | 30.5% |
| 32% swaps; the same | 145 kB | 266 kB | 29.1% |
| **32% swaps; odds rise with the hot blocks owed** | **144 kB** | **266 kB** | **29.9%** |

Fixed odds let the share of hot blocks wander by a point. Now seeds 1, 2, 3 and 7 all give 29.9%, with
142 to 145 kB. At 100,000 blocks seed 1 gives 143 kB, 30.0%, 54 transactions a block, and a largest
witness of 2.2 MB. Creations are rare on purpose: each adds a key for good, and a deeper tree lengthens
every proof. They double the tree by block 2,000,000.

## What the archive keeps

A bundle averages 275 kB with its code, so keeping them would take 2.7 GB for 10,000 blocks. The archive
keeps each block's transactions and writes instead: 207 MB of live heap at 1,000 blocks and 461 MB at
10,000, or 28 kB a block. It builds a bundle on demand, for about 5 ms of CPU, on a tree that it moves
there from the nearest one at hand by writing only the keys that differ.

    go test -run - -bench 'Open|Items' ./internal/larchain/archive

| | result |
| --- | --- |
| start, 1,000 blocks, 2 threads | 4.8 s |
| start, 10,000 blocks, 32 threads | 8.6 s; 7.2 s once sealing and storing overlapped |
| bundles, read in rising order | 1,240 a second; 1,170 once trees were made ahead of the readers |

The load average doubled between the first and second figure in each row, so they do not show what those
two changes are worth.
