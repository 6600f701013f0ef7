# Attesters in processes of their own

**Decision.** An attester polls the node, replays every block from its bundle, saves a Merkle frontier, and only then signs the size that the node proposes.
[attester.md](../docs/attester.md) has the rules.

## The problem

The node made all four keys and kept them in one folder, so "three of four" meant one machine.

## Options

Only the chosen ones were built. The others fail on paper.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| what to check | each block's bundle, as a peer does, and its link to the block before. Block 0 comes from the seed | only consistency, as a C2SP witness does: it would sign a block with an invented state root. A full node each: 180 MB and 28 KB a block, and a second feed for raw blocks |
| what to remember | the size, the peaks and the last hash: 426 bytes at 10,000 blocks. It can only be extended | the last signed size, which does not stop a longer fork |
| who calls whom | the attester, with a long poll | the node: every attester would need an open port |
| which size to sign | the node's proposal, held until it has a quorum | each attester's newest: at a block a second, three seldom meet on one size. Every size: 10,000 signatures for a first catch-up |

## Cost

One attester on two cores, from an empty folder to the first signature, over loopback, on a machine with a load of about 50 on 32 cores. One run each:

| blocks | processor time | wall time | peak memory |
| --- | --- | --- | --- |
| 10 | 1.5 s | 1.5 s | 148 MB |
| 1,000 | 6.9 s | 8.1 s | 140 MB |
| 10,000 | 42.7 s | 35 s | 167 MB |

The first 1.5 s, and most of the memory, go to building block 0's state. After that a block takes about 4 ms.

## What went wrong on the way

- A first draft signed whatever peaks it read back. One flipped bit would have been a signature on a second history, so the file has an HMAC.
- A killed process can leave a renamed file that is readable and not durable. Signing that, and then losing power, would forget a signature. So a start saves it again.
- The page's first draft waited for the peers to be ready before it started the bridge. A new network's peers are not ready until a bridge brings a checkpoint.
- Its drill for a lost block wiped 13 of 20 peers, with all three bootstrap peers among them. Those formed a network of their own, and the other 7 took about 100 s to find it.
  The page now names every peer in the root file. That avoids the delay, which is routing's to cure.
