# A table costs what changes in it

**Decision.** Changed hints never cause a copy of the whole table: a peer takes one slice after another for as long as that pays. A newcomer copies one table, and measures its place when the table has stopped growing. No packet changes.

## The problem

[Among 10,000 peers](where-the-time-goes.md), copying tables took 7 to 8% of the peers' time in every phase, and pings 5%. The join took 147 s, in which a peer received about 11,500 datagrams.

Two rigs show why. `experiments/tables` runs real members, 20 to a core on which a datagram takes 240 µs at each end, as in that join. A fifth lie, and the last machine starts after 29 s.
The *chorus*, in `membership/large_test.go`, is one real member among up to 20,000 peers that answer from one true table. It takes a second.

| cause | how it showed |
| --- | --- |
| **Whole copies kept themselves going.** One slice in which a third of the hints had changed began them. They ended only when one changed under a 32nd of the table. Once their budget was used up they came 100 s apart, and so each found that much | after a storm, with 5% of 10,000 hints changing in a minute, every ten minutes took 12.5 tables. At 2.5% that happened in one run of four |
| A whole copy asked for whole slices, and asked again if any hint differed | 3.1 tables after every hint had changed |
| A newcomer with under 32 contacts took the whole space for its home. It copied all of it from one peer, kept nothing, and pinged 128 | a lone join took 3.1 tables |
| While tables filled, a copy took out the few peers that its source had not met yet | inferred from the code: the rig's tables took a minute from 93 to 99% |
| Peers timed 34 landmarks a second from the start, and drew new ones whenever the table doubled. That alone is two thirds of such a core | 1,290 of the join's 2,980 calls |
| On a full core most round trips are longer than the least, and each was timed again. A peer that was always late raised an alarm each time | 1.5 and 1.9 times the datagrams of calm |
| Judging a copy sorted and searched its lists many times, and made a map to find 8 isolated peers | 5 of the 8% |

How fast hints change on the real machines was not measured. Their profiles fit one whole copy in 100 s.

## What each change gains by itself

| change | measure | before | after |
| --- | --- | --- | --- |
| lists are compared in one pass, in pooled memory | a member's copy of an unchanged table of 20,000, with its sources' work (`BenchmarkCopyTable`, median of 3) | 31 ms, 11 MB | 6.2 ms, 4.0 MB |
| the same | a new client's copy of it | 7.1 ms, 7.7 MB | 4.5 ms, 2.1 MB |
| the next slice is taken while over an eighth is news, in place of whole copies | tables in those ten minutes; hints that are right | 12.5; 97% | 2.7; 94% |
| the same | tables after every hint has changed | 3.1 | 2.0, for two sources |
| a filling table asks for changes | tables in a lone join | 3.1 | 2.1 |
| a newcomer takes its home from its lookup | the same | 2.1 | 1.05 |
| a landmark whose round trip is known is timed in one pass of three | pings when delays come on among 200 peers; median error of places | 812; 3.8% | 367; 3.2% |
| after a long round trip that proved to be a queue, none is timed again for 5 s | datagrams a second with 60 ms of jitter, against 4.3 in calm | 6.4 | 5.0 |
| a peer that has lately been 750 ms late raises no alarm | the same, with a tenth 2 s late. It has the last change too | 8.0 | 5.9 |
| lateness is worked out in a map that is kept | one late answer | 60 µs, 12.6 KB | 7 µs, none |
| rounds stay 2.5 s apart while a large table grows, and for 3 minutes no live peer is dropped on a source's word | time until 1,400 tables are 99.8%; 99.95% full | 70 s; 130 s | 60 s; 70 s |

Three changes were measured only together with the others. Places wait for the table. A copy has only the peers pinged that will be in the home slice. And a sample's spare pings wait half a second.

| the rig's join, until tables are 99.9% full, one run each | s | datagrams a peer sent | KB | MB allocated |
| --- | --- | --- | --- | --- |
| 2,000 peers, before | 190 | 9,320 | 1,700 | 68 |
| 2,000, an early build of this | 60 | 2,160 | 370 | 15 |
| 8,000, without the last row above | 60 | 2,010 | 560 | 25 |

**Part of that is only put off.** The two minutes after the early build's join took 2,300 datagrams more than before, for places and hints. Thinning the landmarks came later. The rig was not run with 10,000 or 20,000 peers, nor with 8,000 on the old code.

| 2,000 real peers on 100 machines, one run each | `7ad26e85` | `e9183d03`, with other work too |
| --- | --- | --- |
| copying tables in the load; in the traffic, ms a second for each peer | 0.65; 0.57 | 0.17; 0.11 |
| sending pings, the same | 0.43; 0.59 | 0.29; 0.38 |
| the join: packets a second for each machine | 1,390 | 610 |
| the join: half; last, s | 63; 90 | 59; 89, and 68; 92 in a second run |

The traffic's runs had different faults. **The real join cost half, and was no shorter:** the cores were half idle. Its last machine started after 46 to 50 s, and word of it then moved once in 10 s. The last row of the changes answers that, and had not run on those machines when this was written.

## What it costs

- Far hints are staler: an eighth of a district may be out of date before it is hurried, where a 32nd of the table was the aim.
- A newcomer has its place a few rounds later.
- A liar can say that nothing has changed, which costs a large table that fills one round for that slice. By answering late it can put off others' second timings, which then wait for the routine pings.

## What went wrong

- **My first version let invented peers into tables.** It believed a lookup's narrow home, which misrouters can feign. [That](bugs/invented-neighbours-feigned-a-large-network.md) was found by another model, through a test of the bridge. The membership tests had passed.
- **Fewer pings made small networks slower.** Among 96 peers with 16 misrouters, the worst-known peer was missing from a median of 7 tables after 10 s, where it had been 2. The wasted pings had told everyone of a newcomer at once. Those savings now apply only to larger networks, which gives 3.5.
- Keeping the few peers that a copy leaves out, unasked, also kept a liar's few inventions. They are now pinged.
- Any stranger could have put off a peer's measuring, by asking to be known under new keys. Only the table's length does now.
- Counting only a landmark's large moves as news saved 3% of the pings, and was dropped.
- I first took 6.3 tables in ten minutes, among 20,000, for the self-sustaining copies. Those were two copies that the budget had delayed. It takes a storm before the churn to show them.

## Left

| seen | why it stays |
| --- | --- |
| routine pings: 2.1 a second, and as many pongs | Each of 37 neighbours needs a sign of life and a status in each round, for a death to show in 15 s, and two share one ping already. Other replies have no status, and reach few neighbours |
| a second source sends all that changed again | It could be asked how it differs from the first copy, which would halve those bytes. But a liar could then second a copy without knowing it |
| the table's memory | It is packed bytes with no pointers, 360 KB at 20,000. The collector's cost was the garbage of unpacked entries |
