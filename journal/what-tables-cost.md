# A table costs what changes in it

**Decision.** Changed hints never cause a copy of the whole table: a peer takes one slice after another for as long as that pays. A newcomer copies one table, and measures its place when the table has stopped growing.

## The problem

[Among 10,000 peers](where-the-time-goes.md), copying tables took 7 to 8% of the peers' time in every phase, and pings 5%. The join took 147 s, in which a peer received 11,500 datagrams and 27 tables' worth of bytes.

Two rigs show why. `experiments/tables` runs real members, 20 to a core on which a datagram takes 240 µs at each end, as on those machines. Its old join of 2,000 peers took 9,300 datagrams each.
`TestALargeTableCostsWhatChangesInIt` runs one real member among up to 20,000 peers that answer from one true table, in a second.

| cause | how it showed |
| --- | --- |
| **Whole copies kept themselves going.** One slice in which a third of the hints had changed began them. They ended only when one changed under a 32nd of the table, and the budget allowed one in 100 s. So one change in 50 minutes for each peer was enough | with 2% of 10,000 hints changing in a minute, ten minutes took 6.3 tables |
| A whole copy asked for whole slices, from up to three sources, since some hint always differed | 3.1 tables for each such copy |
| A newcomer with under 32 contacts took the whole space for its home. It copied all of it from one peer, kept nothing, and pinged 128 | a lone join took 3.1 tables |
| While tables filled, a copy took out the few peers that its source had not met yet, and the next round fetched them again | tables stood at 94 to 97% for a minute |
| Peers timed 34 landmarks a second from the start, and drew new ones whenever the table doubled. That alone is two thirds of such a core | 1,290 of the join's 2,980 calls |
| On a full core most round trips are longer than the least, and each was timed again. A peer that was always late raised an alarm each time | 1.5 and 1.9 times the datagrams of calm |
