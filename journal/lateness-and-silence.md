# Telling lateness from death

**Decision.** How long a peer may leave a ping unanswered follows from how late the answers are, and a ping that has run out of patience still takes its answer.
That replaced a mean of lateness, four levels of strain, a count of misses, and an excuse for pings that ran over. [The protocol](../docs/protocol/routing.md#who-is-alive) has the rules.

## The problem

On 500 full one-core machines, from about 400 s into the load, peers logged that most peers were silent, and repair's work doubled. Two set-ups on one machine show the same.

- **Simulated:** 80 peers with 4,096 copies. Each process runs for 200 ms, and then waits up to 8 s for its next turn. First packets are up to 8 s late.
- **Real:** ten machines of the full test, with 300 blocks each and `first_packet_s` 8, all on one core. That is 200 peers and ten bridges.

Strain was learnt only from pongs that came within 4.5 s. So the worse an overload, the less of it showed: a peer whose answers all took 6 s had no strain, and no neighbours.
Its walks then went on past the silent ones to strangers, whose first packets are the latest of all. And a process that has waited 2 s drops the asks in its socket, so its audits failed too.

| simulated, one run each | before | after |
| --- | --- | --- |
| peers that are cut off, in the fourth minute | 48 | 0 |
| a table's length; partners watched | 56; 58 | 79; 18 |
| partners that fail audits, over all peers | 88 | 0 |
| sent in that minute | 34 MB | 12 MB |
| items copied in the first four minutes | 1,272 | 30 |
| in the two minutes after the overload | 27,378 | 117 |

The overload lasted seven minutes before, and four after, so the last row is not like for like. With waits of up to 4 s, the first four minutes copied 267 items before and 48 after.
Late first packets alone cost 47 and 37.

| real, 430 s into the load, one run each | before | after |
| --- | --- | --- |
| peers that are cut off | 23% | 1.2% |
| a table's length, of 199 | 196 | 200 |
| items a peer | 2,710 | 3,130 |

Neither real load stored a block: a tenth of a core is too little for a machine. The patience and the rule for audits were timed together, and not each by itself.

## Options

| option | verdict |
| --- | --- |
| A longer fixed timeout | Not built. A last copy has 45 s, and every death would be noticed later |
| Only count the time in which this process ran | Kept, in steps of 1.5 s. It cannot be enough, since the other end waits as long |
| Any packet from a peer shows that it lives | Not built. A peer that can send and not receive would keep its place |
| The mean of the lateness | What there was. A quarter of the peers could raise it, by answering late |
| **The median over peers, or the pinged peer's own lateness** | Kept. A slow or dishonest minority gains patience only for itself |
| One long call, repeated throughout | Not built. An answer to a repeat after a partition would pass for lateness |

My first version took lateness as the time beyond the measured round trip. A steady delay of 7 s became the round trip, and the peer was silent again. So at most 1 s counts as the path.

With no lateness, a death is noticed as before. In an overload it takes at most 20 s to the next ping and 45 s of patience, against four misses 40 s apart.

## Not solved

- An overload that begins at once makes peers silent for the few seconds until their first late answers, and a few items are copied.
- A partition of 30 s, or a restart of all peers, still sets off some copying. Nothing is late there, so this does not reach it.
- A strained peer still takes copies of slices unvetted. On the 500 machines tables grew 4% past the truth, perhaps for that reason.
- A real partition on full cores may cost clients more than before. 132 real peers on 11 hosts had three hosts cut off for 25 s, and 1,154 requests. On three cores, 182 were refused before and 384 after.
  On four it was 1 and 23, with a profiler on the second. All were in the partition. Each is one run on a shared machine, and a build from before the wider core refused 9 on three cores.
  Audits took 22% of the processor. My guess is that the old strain hid so short a partition, and that walks now go on to audit strangers. That was not traced.
