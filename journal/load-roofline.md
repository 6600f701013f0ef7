# A load against its roofline

**Decision.** Holders leave a block's new state root to the attesters, a peer's collector is paced by all its memory, an owner fetches parcels when it has room
and calls back, and bundles are placed shard by shard. A load takes **0.60** of the first release's processor time, where it took 0.75. **The target of half is missed.**

## The benchmark

    cd experiments && taskset -c 0-7 go run ./load -program PATH

It is that of [load-cpu.md](load-cpu.md), with two faults mended. The builder is now counted: one archive node makes the chain and builds every block once, in order.
And peers get their keys from a seed, so every build makes the same 9.11 copies. Builds ran in turns on an AMD EPYC machine that ran nothing else. Figures are CPU-seconds.

| | builder | bridges | peers | together, three runs | over the release's |
| --- | --- | --- | --- | --- | --- |
| `b6ef0fa`, with no run to warm up | 18 | 50 | 167 | 269, 235, 219 | |
| `c8cf5d1`, before this work, in turn with it | 16 | 30 | 128 | 201, 170, 175 | 0.75 |
| `b6ef0fa`, after one such run | 17 | 46 | 154 | 217, 209, 227 | |
| `abf9de0`, in turn with it | 16 | 23 | 92 | 126, 130, 136 | **0.60** |

The last change to the collector, below, came after those runs, and costs about 1 s.

## The roofline

A machine replays 20,200 bundles, checks 1.1 million locators, receives 3.5 GB and stores 3.4. The middle column is from a profile of 131 s on the same machine, part of the way through this work.
The floors are estimates from the costs of the primitives.

| | CPU-s | floor | what sets it |
| --- | --- | --- | --- |
| replays: the VM, the tape, the bodies | 40 | 30 | 1.5 ms each with warm caches. Half is the interpreter, and a fifth SHA-256 |
| building the blocks | 17 | 12 | each is run twice, and its tree is hashed twice |
| the transport and its cipher | 17 | 7 | 2 ns a byte, in pieces of 1.2 KB |
| the store and the kernel under it | 13 | 5 | one copy and one checksum |
| allocation, collection, page faults, stacks | 16 | 2 | |
| locators' paths, code, signatures | 9 | 7 | |
| decoding, planning, the scheduler, upkeep | 19 | 3 | nothing here is over 2.5 |

So the floor is about 66 s, or 0.3, and half of the release's is 108. After the changes below no function of ours outside a replay has 3% of the time.

## What each change gains by itself

Builds ran side by side on a machine with a load average of 100 to 500, once each, so totals differ by a tenth for no reason. Each gain is therefore taken from the profiles, in the parts that the change touches.

| change | CPU-s saved | also |
| --- | --- | --- |
| no state root in a holder's replay | 13 | |
| the memory limit counts the heap's gaps | 14 | |
| pulled bundles and replies use their memory again | 8 | peers allocate 9 GB, not 17 |
| collecting by a bitmap, and not 32 keys a call | 3 | 5,000 calls, not 27,000 |
| storing 1 MiB at a time | under 1 | fewer fsyncs |
| bundles by shard, and written once from 256 KiB | none here | 4.8 GB written, not 6.8 |
| a byte's tag for each of a table's recent entries | 0.6 | |
| a write's fresh blocks are coarsened once | 3 | |
| a bridge slackens its timers | 0.6 | |

**The state root** was a fifth of a replay, and proves nothing about a bundle. The parent's root fixes the tape, the header fixes the transactions, and replay fixes which entries there are.
Given those, the new root is right or wrong whatever the sender did. Attesters still check it, and so does a client that traces a block's last transaction.
The price: if a quorum of attesters signed a block with a false root, peers would now store it.

**The collector ran without pause.** It was meant to run after every 6 to 14 MB, and `GODEBUG=gctrace=1` showed a goal equal to the live heap: 5,100 collections for 17 GB.
The memory limit allowed 2 MB for gaps between objects, and a load has 4 or more. Mending that raised peaks, to 62 MB here, and to 67 on peers of 1.4 GB.
So these followed, each on top of the last:

| | the worst peer in a load, MB | with the largest legal blocks |
| --- | --- | --- |
| the limit mended, and 1 MiB stored at a time | 59 to 63 | 52, in one run |
| batches share 2 MiB of gathered items; no encoder is kept | 53 to 59 | 53 to 59, in six |
| code is committed 1.25 MiB at a time; 1 MB less slack | 53 to 60 | 50 to 53, in six |
| garbage fills what is left of 31 MB, and 4 at least; a locator counts for its whole memory | 49, in one run | 47, 50, 48 |

The program's own pages are 17 MB of each figure.

The [run at real weight](upkeep-at-weight.md) had only the mended limit, and its peers peaked at 58 MB in the median and 67 at most. Weight was not the cause, but many batches in hand were.
A build of that time and `8d80b8a` ran side by side, once:

| median and worst peer, MB | before | after |
| --- | --- | --- |
| 9 peers of 1.3 GB, one bridge | 48, 48 | 45, 45 |
| 12 peers of 0.5 GB, 8 partners | 58, 62 | 48, 52 |

The run on many machines was not repeated.

## What small machines showed

On 25 one-core machines a third of the core is system time, and a call costs about 1 ms. Each machine answered 63 collects and 25 polls of a busy owner a second. Parcels took 60 to 160 s,
and a call may last only 120, so the slowest must have been fetched and placed twice.

| option for a parcel that waits | |
| --- | --- |
| keep its call open | the caller must repeat its ask, and 1,000 parcels would be hundreds of packets a second |
| poll at a time that the owner names | it can't know that time, and any error goes into the end of the load |
| **the owner notes the ticket, fetches when it has room, and calls back** | three short calls, however long it takes |

A bridge has only 16 parcels out that have yet to be fetched. Otherwise every owner's fetches would come to wait at the slowest builder, as parcels once did at the slowest owner.

An owner can now gather 96 MiB, which is a megabyte for each shard. With 20 peers and 8 partners, a batch had 7 bundles of 1.9 shards from 1.5 sources, so most skip the journal.
My first version sorted locators by shard too. By arithmetic that spreads one parcel over 200 batches at full size, each with a signature for its builder to check, against about 35 if they go first and as they came.

In simulation, 250 partners stored 1,500 small blocks on 240 peers, a sixth of them liars, in 3,337 offers. With `drip` among the liars a locator ended with 7 honest copies,
presumably since a locator is too short to show up a dripper. More partners than that have not been run.

On 50 small machines the peak was 2,100 items a second for each, against about 2,050 before on 25. **Fewer calls and writes bought almost nothing there:** system time stayed at a third.
It seems to follow the bytes through the tunnels, and those are within a few percent of the items' own. What the change removes is the limit of 120 s, and polls that grow with the number of partners.

## Tried, and not kept

| | result |
| --- | --- |
| profile-guided optimisation | 8% slower. Inlining made `sha256.Sum256` allocate, and the VM gained nothing |
| proving a tape 32 entries at a time, across parts | hashing fell by 5%, which is 1% of a replay. Unproved code would run |
| eight lists of a tape entry's branches, in place of one | no gain |

## What would reach half

None of these was built. The first two together would be about 0.52.

- **No replay by the owner**, 5 s. A partner's junk would then reach peers, who would shun the owner, and lots would have to be withdrawn.
- **Only 8 copies**, 12 s. The other 1.1 go to the radius, and are the defence against a few ground identities.
- **SHA-256 in 16 lanes**, perhaps 4 s. `gohashtree` prefers the SHA instructions, and [assembly of our own was declined](replay-speed.md#without-assembly-of-our-own).

## A lone bridge

With `-bridges 1`, a bridge that reads a real archive node's blocks sent 1.07 copies of what 60 peers stored, and 1.03 with 10 peers and 5,000 blocks. With a block for every seven peers it sends 1.04, simulated.

    go test ./internal/bridge -run XX -bench BackfillOnWAN -benchtime 1x

That has 60 peers on `wan`, 12 of them liars, and 300 blocks, in real time, with the bridge's receipts on a real disk. Its line needs 62 s for one copy. One run each at `864f56e`, side by side on a busy machine:

| liars | stored, s | settled, s | copies sent |
| --- | --- | --- | --- |
| none | 75 | 78 | 0.97 |
| `sly` | 81 | 82 | 0.97 |
| mixed | 82 | 83 | 0.98 |
| `clog` | 113 | 115 | 1.16 |

A copy here counts each block's code in full, so sending a contract once can bring it under 1.
