# On full cores, nudges wait for the bridge as syncs do

**Decision.** While a backfill fills a peer whose cores are full, a nudge that no loss calls for waits 7 minutes, as a sync did already. The peer stays filling for 2 minutes after the last write, and failed audits are no losses.

## The problem

The first load on 100 one-core machines with [repair as spare-time work](spare-time-repair.md) had stored 0.7% of its blocks after 550 s. Each peer sent 1.0 to 1.6 Mbit/s of upkeep, where its least share is 0.13.
Upkeep took 40% of the peers' processor time, and the load 21%.

There were two guesses: that the least share was too large for locators, and that every failed audit of a liar was a loss, which owes a sync with every holder. I held the second.
To tell, I ran 48 real peers on one core, a fifth of them liars, beside a bridge on cores of its own, and counted every job by its cause. That load stalled too.

| the first 100 s of the stalled load | |
| --- | --- |
| blocks stored, of 1,200 | 1 |
| polls; nudges; audits | 24,800; 9,300; 3,200 |
| audits that did not wait for the share | 87% |
| plans made by peers that did not take themselves to be filling | 73% |
| bytes pulled in spare time; for losses | 5.4 MB; 4.3 MB |
| losses: holders that dwindled; nudges that told of those; deaths | 180; 104; none |

So the bytes were not the cost, and both guesses were mostly wrong. A nudge drew on no share. It made its hearer poll and audit all the shard's holders at once, and sync without the 7 minutes' wait.
That slowed the bridge's writes until they were over 15 s apart. Peers then took the backfill to be over, and every difference for a gap, or for a loss.

## The changes

| change | what it removes |
| --- | --- |
| a nudge that is not for a loss waits as long as a sync | the nudges, and the polls and audits that they cause |
| a peer stays filling for one more pause of its share: 2 minutes on full cores, none on idle ones | the lapses between slow writes |
| in that state, a failed audit or a dwindling count of claims is no loss | the losses at a load's start, when any shard has few holders and a fifth of them fail |
| a spare copy owes no sync after a loss | half of the syncs that a true loss costs |
| a peer with a place that restarts and claims nothing is a loss | nothing. The early nudges had rescued the items of wiped peers, and `TestWhatIsLostBetweenTwoPollsIsRescued` failed without them |

They were measured only together, one run each, with [resting shards](resting-shards.md) on both sides.

| | before | after |
| --- | --- | --- |
| blocks stored after 80 s | 1 | 463 |
| the load | stopped after 2 minutes | ended within 3, with every promise kept |
| polls; nudges; audits, a second | 240; 90; 31 | 50; 3; 11 over the whole load, and 1; 0; 6 in its middle |
| repair's part of the peers' processor time | | 10%: plans 6.5, audits 3.7 |

**The cost.** If four of an item's five signers turn liars during such a backfill, the item gets more copies after 7 minutes, or when the backfill ends, and not as soon as audits find them.
A true death in a load still costs each place a sync with every holder, since locators have no positions to compare.

| option that lost | why |
| --- | --- |
| no spare-time work at all in a backfill on full cores | a backfill can last for days, and gaps must shrink |
| a lower least share | the share was not what the work drew on |
| a vote of partners on whether a load is running | liars have votes, and the peer's own writes and queue say enough |

## Slow machines pass for dead

That did not cure the 100 machines: 1.2% of bundles were stored after 150 s. With repair's plans held back on the same machines, 36% were after 178 s. My rig had no slow hosts.
`experiments/scale/strained` has two, and there the count showed 791 losses by "deaths" in the first 35 s, with nobody dead. Owed syncs were 92% of the bytes.

I had guarded two causes of a false loss, and there were three more: silence, a plan that comes late, and another peer's warning. So one bound now covers all.
While a backfill fills the cores, every sync, audit and nudge for a loss is charged to the share, which may be overdrawn by five minutes' worth: 5 MB. Until that is repaid, losses wait as gaps do.
A peer counts as filling then if most of its partners are, so the vote that lost above is back, but only for a peer whose own cores are full.

| what stays urgent when the share is overdrawn | result |
| --- | --- |
| only a shard with one known copy | after 16 of 30 die, shards stop at 3 or 4 copies: `TestOverloadedPeersKeepToTheirShareInABackfill` fails |
| also one that seems scarce, with a quarter of its peers silent | 3 seeds of 6 fail. Holders that keep pace count as whole, so few see the scarcity |
| **one with one known copy, or a quarter of its peers silent** | passes |

With the second of those rules, `strained` stored all its 4,800 blocks in 111 s, through a machine's death. Repair copied 30 items a second on each peer for a few seconds, and then 2 to 5. It was not run to its end without the bound.

That rule made true rescues late, and [a count of silent holders replaced the quarter](bugs/true-deaths-wait-behind-false-ones.md).

## A nudge says what it is for

With disks too full for spare copies, on a growing chain, shards went from 8 copies to 17. A peer could not tell the offer of a spare copy from that of a place, and took the shard
whenever fewer than eight nearer copies were whole at that moment. A nudge now names its need, and only a loss or a place commits its hearer. That replaced a rule which held back some offers while an owner was away.
