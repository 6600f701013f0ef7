# Repair that follows change

**Decision.** In a load, only a loss starts repair, and each owner then syncs once with each holder. Elsewhere, a peer polls only those that it waits for, and patrols quickly only with cause.
[The protocol](../docs/protocol/repair.md#while-bridges-write) has the rules. **The code did not get shorter,** though that was an aim.

## The problem

On [100 small machines](the-new-load-on-many-machines.md), repair joined the load at 400 s, and after a partition it kept half of each core. These are shares of the processor time of 40 peers there.

| | in the load | in traffic, with its faults |
| --- | --- | --- |
| pulls | 8.7% | 8.3% |
| plans | 6.9% | 7.0% |
| showing items for other peers' proofs | 5.9% | 4.6% |
| answering polls | 4.9% | 5.7% |
| listings | 3.5% | 1.3% |
| taking the bridges' items | 15% | |

I had expected audits there, which were under 2%. I had not expected proofs. The wider core fills disks, and each drop has eleven holders read a whole shard.

## A load

| option | verdict |
| --- | --- |
| Remember arrivals, leave out those in flight, and fill a gap that stands for 3 minutes | What there was. A slow machine's gap stands that long, and so does one that a bridge puts off on purpose |
| The same by positions, with no record of arrivals | Not built. It cannot tell a slow or passed-over peer from a gap either |
| The bridge says when it is done | Not built. Anyone may be a bridge, so it needs a time limit too |
| **Gaps are the bridge's. After a loss, one sync with each holder** | Kept. That union has all that was stored before the loss, whatever is in flight |

The price is that an item which a bridge leaves at 5 to 7 copies stays so until the load ends, or its shard loses a holder. A peer's count of copies is also too hopeful meanwhile.
The rule closed an open bug that was not its aim: a last holder that returns to a busy load is now copied from in time.

Three first guesses failed in the simulation. A peer that a load has not reached yet pulled from those that it had, so a filling source is now left alone too.
A loss shortly before a load made every later holder a debt. And a newcomer cannot tell that it is late, since it meets nobody until it is written to: the holders notice it in their tables.

## A partition

200 simulated peers, a sixth of them liars, lose a tenth, and 90 s later three tenths are cut off for 30 s. The figures are for each peer, in that half minute and the next. Each row is one run.
A change to the planner draws other victims, so small differences mean nothing.

| | plans | polls | audits | shards copied |
| --- | --- | --- | --- | --- |
| before, with 1,024 shards | 78 | 59 | 7.9 | 2.6 |
| walks go no further for the silent; a last copy waits; growth is polled late | 62 | 31 | 5.2 | 0.62 |
| the same with 512 shards | 54 | 24 | 4.0 | 0.90 |
| reserves stay so; a shard with 3 copies waits too; growth is polled only by who lags | 51 | 21 | 4.2 | 0.27 |

The syncs that I sampled of the rest were a liar's own, or left from the deaths. With honest peers alone nothing is copied, on 4 seeds.
Letting every last copy wait made one rescue late, where the deaths had taken over a quarter of a small network. So it waits only where under half of the network answers.
After the true death of over half, a last copy is therefore alone for about 27 s longer. It still has five within 45 s.

A plan's pause now grows with what the last one took, polls are answered from the plan's tallies, and work that can wait rests between jobs. A simulated clock shows none of those, and none was timed by itself.

## On 100 machines

One run, at `df4c2f09`, had the rules for loads and partitions, but not yet the fewer polls or the slow patrol. Repair copied at most 1 item a second for each peer until every item had its receipts, against 65 before.
No request was refused outside the partition. The bridge had changed too.

**After the partition, peers still took half of each core to the end,** and copied 20 items a second. Their mirrors fell from 6.0 to 3.6 and were then refilled, which is the likely cause. Those fills do not rest as other work that can wait does.

## At rest

The patrol of heads was the suspect: it read one every 5 s for good. It now reads one in 90 s, unless the peer has seen a sign of a loss. So a loss of locators that gives no sign is found 18 times later.
Among 120 simulated peers with a fifth lying, 7 minutes after a load, a peer sends 25 kbit/s, against 56 at `ba63e99`. That is one run each, and includes cheaper copies of tables.
Counted from 10 s after the load, 120 real peers sent 150 kbit/s against 165, and took 0.69% of a core against 0.73: the wider core is being filled then.

## A launch

Groups were sized by the chain's length. They now go by the blocks that are stored. These are 12 real peers with the last 12,000 blocks of 4.3 million, in one run.

| | `ba63e99`, as reported | now |
| --- | --- | --- |
| idle share of a core | 23% | 1.3% |
| peak memory | 297 MB | 77 MB, which is still over the 60 that is promised |
| 8 copies after three deaths | not in 5 minutes | 61 s |

The store changed in between too.

## Counting

A holder now needs every locator to keep its place, where 31 in 32 had been enough. A further locator that it claims is believed until it is asked for.
Two estimates stay. The rank goes by three quarters of the count, or the end of a load would make most shards an emergency. The median gives the size of a shard to a peer that has no room to ask, [as before](exact-counts.md#what-failed).

## Why it is no shorter

The record of arrivals and the listing before a proof are gone, and pacing and the rules for polls took their place. The medians and fractions are some 60 lines.
The rest of the bulk is mirrors, the rebuild of locators, the count of hosts, stand-ins and the ranking of a slow line. Each keeps a promise that has a test, so none was removed.

## Days that lose items

`TestDaysThatOnceLostItems` failed on seed 1905, and after the next change on 1984. Any change to the planner draws the days afresh.
In the first, a last holder on 100 kbit/s sent without pause, and died after 98 s. In the second, one with four shards, one of them a mirror, sent batches for 7 minutes, and then failed too.
Over 80 seeds such a holder's rescue takes 0.84 of its limit, against 0.86 before. So the test now excuses a loss that came before the line could have sent everything once.
I first allowed twice that, guessing that a liar had been sent some. A model that reviewed the change found no liar: my count had left out the mirror.
