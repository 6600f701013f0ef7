# Many peers behind one line

**Decision.** A peer limits all of its upkeep together once heavy losses and late calls show a congested line: [the breaker](../docs/protocol/transport.md#the-breaker).
Light clients have none. Their traffic is bounded by their deadline, and a crowd round a key must not be able to slow them.

## The problem

[The outside check](outside-check.md#one-bottleneck-for-all) saw 200 peers collapse behind one line, and stay so when its capacity came back. The lab now has that case:

    go run ./workloads/simulate -workload long/bottleneck -tick 5ms

All packets share 100 Mbit/s with a queue of 1 s, and clients need a third of it. A fifth of the hosts die at 15 s, and from 25 to 45 s the line has 16 Mbit/s.
Before the change, the line still lost 17% of its packets four minutes later. It had carried over 2.5 GB, where the repair needs 0.4, and some items were down to 3 copies.

The guess was the floors of the paces. They matter less than two other things. Most replies end within their first window of 192 pieces, so no loss ever slowed the next. And trains arrive
at the line's full speed, so the downlink's pace never learnt that its share was a two-hundredth. With a round trip of 2.2 s, half of all pings and most audits ran out of time. Peers then took live
ones for dead, began more pulls, and gave those up too.

## Options

One run each, on seed 1. The figures are of the 80 s after the capacity is back.

| design | requests answered | their p50, s | packets lost |
| --- | --- | --- | --- |
| before | 10 to 42% | 6 to 8 | 30 to 57% |
| a reply begins with the last window of its host, or of the last three hosts (RFC 9040); **not kept** | 32 to 67% | 6 to 8 | 21 to 50% |
| one rate for all upkeep, halved when short calls are late, for 30 s after heavy losses | 87 to 98% | 4 to 6 | up to 43% |
| the same for 2 minutes, and a round trip counts for no more than the nearest peer's and 250 ms | 92 to 100% | 0.2 to 5.5 | up to 28% |
| and the rate grows e-fold in 5 s, not 2; 40 s of the 80 were run | 100% | 0.2 to 1.8 | 13% at first, then none |
| and an audit is not charged for its wait at the breaker; **not kept** | no different | | |
| as kept | 97 to 100% | 0.2 to 2.3, and 5.7 at the end | |

Windows alone fail because a peer has ten transfers open, and each finds its own losses too late. Control by loss alone would also leave the queue full, and the timeouts are what feeds the collapse.
With the last row, every item had 8 copies again at the sweep. So it had on seed 2, where one span of 10 s answered only 79%, in the second wave below.
A sound network is no slower: on seed 31, the warm p99 is 248 ms on `wan` and 511 on mobile lines, where it was 248 and 524.

`TestManyPeersShareOneBottleneck` has the transport alone: 100 peers that pull without end. Twenty seconds after their line has widened from 8 to 30 Mbit/s, they lose up to 1% and no ping is late; without the breaker, 16%, and all are.

## False alarms

The first version slowed peers on a sound network, and two tests of repair failed. Each cause got a condition.

| what tripped it | now |
| --- | --- |
| one dripper answered late twice | three hosts must |
| an ask was repeated after a wait of 40 ms in the peer's own line | a repeat counts only by the time that it takes, and that must be 200 ms |
| calls that were sent in a partition were all answered late as it healed | only calls that were sent after the first late answer count |
| a client's read of a very large block, whose blobs are asked for as upkeep | only peers and bridges have a breaker |

A peer that the breaker holds counts as strained, or its own audits would run out of time and fail honest holders.

## What is left

- A peer that has had no heavy loss is not armed. So a second wave of repair, about 80 s after the line is back, fills the queue again for 10 to 20 s.
- With a queue of 50 ms there was no collapse, and the breaker does little: the 100 peers lose 23% of their packets, and 26% without it. Whole batches take 27 of the 30 Mbit/s.
- At 80 kbit/s for each peer the queue stays full.
- While the line carries half of what clients ask for, most of their requests fail. A client's hedges and repeats double its traffic then.
- Neighbours that feign losses and nearly all answer late can hold a peer's repair at 40 kbit/s. One prompt answer in three is enough to prevent that. No such liar was built.
