# The feed for slices, and how the lab judges them

A [slice](slices.md) needs the locators of blocks whose bundles it never reads. That part of the design had no prototype.

## What a source gives

| option | cost at 1,000 slices and 2 million blocks, computed | verdict |
| --- | --- | --- |
| read every block's items, and keep one's own | 340 GB a slice | no |
| read every bundle's head, and make the locators | about 4 GB a slice, and no source could leave one out | as much as all else that a machine receives |
| **ask for the locators with some names, an epoch at a time** | 35 MB, and 64 MB of header hashes for their proofs | chosen. The slices' sums show what was left out |
| the same, with each block's proof in place of the hashes | 35 and 32 MB | a second way to prove a block, and the epochs' items need the hashes anyway |

An answer begins with the block after its last, so a source ends it at about 1 MB, and a proxy's page cannot pass for "no locators".

The first version built a block's Merkle tree for each slice that had a locator in it. On 100 machines that took 2.8 s of each machine's processor, 12% of its bridge's process.
A lab machine now keeps the trees, which is 4 MB. An archive node still builds them, since it has few slices to serve.

At first, contracts' code travelled with every bundle. A bridge now lists the first 4 bytes of the hashes of up to 1,024 blobs that it has, and a source leaves those out. Over 1,500 blocks, with the list itself, that took a block from 286 to 181 KB.
Asking for missing code by hash would save the list's 5 KB, but cost a round trip, and a source would need a table of all code.

## The lab's own count

The lab does not take a bridge's word. Each machine counts the hosts that have signed for each key, and records its bundles and, by shard, its locators that had five when the bridge called the slice stored.
The merge compares those with the reference. It calls no block stored before every slice has ended: any run of blocks has locators in every slice, and the slices read the machines in different orders.
A table by runs would have cost 10 KB of a record's 60, to say nearly the same.

## A wrong guess

In an earlier run one bridge got 9% of its core, so the lab's process was given a higher priority for the load. But peers already lower their own, which made it 87 to 1.
On 100 machines the bridges then starved the peers for a minute, 2% of those took the network for silent, and repair took that for losses. The priority is gone.

## Backups for a slice that lags

With repair held back, the typical slice of 100 had 36% of its bundles after 178 s, and two had 1% and 9%. Those machines lost a quarter of their core to their host, and half to their tunnels.
A load ends with its slowest slice, so slices alone only move the tail from partners to slow machines.

| option | verdict |
| --- | --- |
| a higher priority for the bridge | tried above: it starves the peers |
| the script that drives the run starts the slice elsewhere | it needs a person or a channel to each machine, and a look at a thousand lines |
| many small slices, taken from a queue | a coordinator, and each slice costs a connection to every source |
| **each slice has four backups on other machines, each for a quarter of the blocks** | built, and later removed |

A machine asks the four that it backs up how far they are, every 10 s. It starts a second bridge for one whose share of bundles is under 0.7 times the square of its own, once its own is a quarter.
This is the lab in the place of an operator, who would do the same with `--slice`, `--from` and `--to`. The bridges know nothing of it. A slow backup is not backed up in turn.

**They have not been shown to gain.** In their one run on 100 machines they ran for 6 slices, of which 5 lagged for their peers and not for their machine, so a backup only added to those peers' work.
That load took 560 s, against 511 s without them on other machines, and the lab's process reached 509 MB.
[A later run](the-tenth-measured.md) without them took 499 s, and showed that the last slices wait for slow hosts of peers, which a second bridge cannot help. So they are gone, and kept as [a patch](../experiments/scale/backups.patch). [Another kind](a-slow-machines-slice.md) has replaced them.
