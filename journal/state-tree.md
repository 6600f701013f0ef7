# How the full state tree is held in memory

**Decision.** `smt.Tree` is immutable and made of ordinary Go pointers, with up to four leaves packed
in one bottom node.

## The problem

A full node needs a state root for every block, a tape from the tree *before* any block that it is
asked for, and old versions for reorgs. It must hold 1 to 8 million keys on a machine with one core and
4 GiB.

## Options

All figures are from an AMD EPYC with SHA extensions, which other work was loading: repeats differed by
up to 60%. Compare figures within a table only. The tree has 2^20 keys with values of 1 to 32 bytes, and
a block has 310 touches and 155 writes.

The first version kept nodes in arenas of bytes, with 32-bit references and free lists, so that the
garbage collector would never scan them. It changed in place and gave undo lists. The archive then
turned out to want several versions at once, read from many goroutines, which arenas can only give with
reference counts or manual release. It is now in `experiments/arenatree`.

    cd experiments && GOMAXPROCS=1 go test -run - -bench . -benchtime 3s ./arenatree

| | heap bytes a key | build, 1 core | blocks/s, 1 core | blocks/s, 8 cores |
| --- | --- | --- | --- | --- |
| arenas, in place | 118 | 1.6 s | 933 | 4,208 |
| pointers, immutable, buckets of 4 | 115 | 1.4 s | 816 | 3,682 |

The guess that the collector would make pointers much slower was wrong, once buckets had removed most
of the objects: snapshots cost 13%. That comparison also spares the arenas the sorting of writes.

A bucket's inner hashes are recomputed when needed, so its size trades memory for time. One core, from
`go test -bench . ./internal/smt` with `bucketSize` edited:

| leaves in a bucket | bytes a key | update a block | record its tape |
| --- | --- | --- | --- |
| 1 | 254 | 1.85 ms | 0.97 ms |
| **4** | **111** | **2.19 ms** | **1.38 ms** |
| 8 | 82 | 2.57 ms | 1.88 ms |
| 16 | 68 | 3.31 ms | 2.87 ms |

Four is the fastest that leaves room at 8 million keys. That tree builds in 19 s on one core, with a
peak of 1.45 GB resident.

Recording a tape is nearly half of building a bundle, and mostly waits for memory. So two siblings were put side by side in one allocation of 128 bytes
(`experiments/replay/node.patch` at commit eb901ea, for ead5b62). That lost: it saved memory, but an update copies twice as many nodes. Two alternating runs:

| nodes | bytes a key | update a block | record its tape |
| --- | --- | --- | --- |
| **apart** | **111** | **1.26; 1.51 ms** | **0.94; 1.09 ms** |
| side by side | 100 | 1.62; 1.95 ms | 1.02; 1.08 ms |

## The tape reader

Verifying a block of the ledger took 6.9 ms under the profiler: 2.1 ms to read the tape, 0.9 ms for the
new root, and nearly all the rest in the VM. The tree's share was mostly SHA-256 over a node's 65 bytes, which is
two blocks of the compression function.

| change | effect | kept |
| --- | --- | --- |
| lay each opened node out as the 65 bytes that are hashed, and not copy its children first | 2.41 to 2.11 ms a tape, mean of four alternating runs | yes |
| reuse one `hash.Hash` | 207 to 186 ns a hash | only as part of the next |
| pad by hand, and read the digest out of the hash's marshalled state | 207 to 144 ns a hash; 1.77 to 1.48 ms a tape, mean of six alternating runs | for a time, in the reader |

The last leans on a layout that the library does not document, and was turned down at first. It was
taken once the race against geth showed verifying and tracing only level with it, and tape entries at 37%
of our time. The guess then was that little was left for assembly of our own, since the compression alone took 109 ns.
That was wrong: two lanes took 42 ns a node. A node is now 64 bytes, so that a library can supply the lanes, and the
marshalled state is no longer used: see [replay-speed.md](replay-speed.md#without-assembly-of-our-own).

## Why a hash fixes its subtree

Suppose that a tape opens a trusted hash in another way than the true tree does.

1. The reader sets the kind bits itself, from what the tape says the node is, and compares all 256
   bits. So both openings have the same kind. A leaf with a value of 32 bytes is as long as an inner
   node, and still cannot pass for one. Neither can pass for empty.
2. Within a kind, a message has one reading: a path and a child's hash are always 32 bytes, and SHA-256
   covers the message's length.
3. So either the messages are the same, and the argument repeats for each child, or they differ and
   collide in 254 bits of SHA-256.

Such a collision takes about 2^127 hashes, against 2^128 for all 256 bits.

A sibling that nobody opens has its kind proved too, as part of its parent's message. A delete needs
that, because it lifts a lone leaf.
