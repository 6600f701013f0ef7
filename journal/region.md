# A shard is kept on its whole region

**Decision.** A shard belongs on the 16 nearest hosts, and on every peer within the radius at which 16 are expected. Eight copies are the promise. The rest are *spare*: filled last, yielded first, and listed for clients once filled.
The reserve is deleted. The detection of crowds and the bridge's wait for the inner core stay, since their tests fail without them.

## The problem

Two open tests asked that peers be replaced if they relay every read from an honest holder, or serve only hosts that have a peer. A stronger liar shows why no test of a holder can be the answer.

**No audit can end false copies.** Let a liar keep a true copy and answer every message as an honest peer would, until the last honest holder has left, and then delete it. Until that moment, every message in the network
is the same as in a network where it is honest. So every decision of every other peer is the same too, whatever the protocol. A protocol that replaces this liar therefore replaces an honest peer just as often.
Relaying and serving only peers are cheaper forms of the same thing, and to catch them would leave this one. All that a design can choose is how many hosts hold a shard, and that liars cannot choose which.

So the question is how many. A model gives the shards lost in a year, of 65,536, when a fifth of 20,000 hosts lie like that and never leave, and honest ones leave at 15% an hour. Copying takes no time in it.
A shard is at risk while just one honest peer is in its region. If `a` honest peers are expected there, that is a share `(1 + a)e^-a` of the time at most, and that holder leaves at 0.15 an hour.

| holders, with [anchored](anchoring.md) identities (modelled) | shards lost | holders | disk | repair |
| --- | --- | --- | --- | --- |
| nearest 8, and 6 expected, as on full disks | 1,040 | 8.3 | | |
| nearest 8, and 10.6 expected, as in the fifth release | 960 | 10.9 | 1.9 GB | 0.7 Mbit/s |
| nearest 8, and 16 expected | 208 | | | |
| nearest 12, and 12 expected | 8.6 | | | |
| nearest 14, and 14 expected | 0.45 | 15.5 | 2.6 GB | 1.0 Mbit/s |
| **nearest 16, and 16 expected** | **0.02** | 17.6 | 3.0 GB | 1.1 Mbit/s |
| the same, if each liar chooses four keys | 31,000 | | | |

Both halves are needed. Without the 16 hosts, a radius that is sparse by chance is lost. Without the radius, 100 hosts at chosen addresses take 142 shards a year, and with it 0.5.

| option that lost | why |
| --- | --- |
| count only copies that clients have read | relays serve reads |
| sealed replicas | sealing takes hours, and a sealed copy can still be deleted |
| trust the oldest holders | honest ones leave anyway: 2,750 shards a year (modelled) |
| an erasure code, 4 of 32 | it withstands chosen addresses in eight copies' room, but needs a new store and repair, and one holder would no longer be enough |

## The planners against the model

`withhold_test.go` in `internal/replica/repair/sim` runs the real planners beside the model, on the same departures. One honest host leaves every three minutes, and there are 16 shards.

| network | departures | lost by the planners | by the model |
| --- | --- | --- | --- |
| 48 honest hosts and 12 liars | 96 | none | none |
| 10 honest and 50 liars | 40 | 6 | the same 6 |
| the control: 48 and 12, eight copies, four chosen keys each | 5 | 1 | the same |

The model's 0.02 a year is too rare for any simulation to count. So the first test also compares each shard's honest copies with the model's after each departure: there were fewer at 2 of 1,536 looks.

My first control spread the liars' keys evenly over half of the space, as the model's attacker does, and the planners lost nothing in 48 departures. I took that for the detection of crowds, which the model lacks, but did not check.
Eight keys near each of six shards stay under it.

## Full disks

I first built the region by position alone. I had taken over a figure of 0.3 shards a year for a fifth of full disks, but that was for the 16 nearest hosts *with room*. By position, a full host protects as little as a liar.

| full hosts, with liars on a fifth of the rest (modelled) | by position | the 16 nearest with room, among 24 | **among 32** |
| --- | --- | --- | --- |
| a tenth | 3 | 0.03 | **0.03** |
| a fifth | 110 | 0.1 | **0.03** |
| three tenths | | 7 | **0.04** |
| half | as for eight copies | as for eight copies | **140** |

The last two columns add two bounds: one for the 16 with room, and one for there being hardly an honest host with room among so many. Eight copies withstand 4.7% of liars, at 0.1 shards a year.
So the next host now makes up for each full one. Only a holder that has all its own spare copies asks, since on a network of full disks every holder would otherwise watch 32 peers a shard for nothing.
If all of a shard's honest holders are short of room, nobody asks, and the first column applies to it.

## What it costs

The fifth release against this change, which came together with repair as spare-time work. Each is one run.

| the planners' simulation: 160 peers, 3 hours of churn, scaled to 15% an hour and 1.35 GB | the release | now |
| --- | --- | --- |
| copies on disks, surplus included, without mirrors | 11.5 | 19.7 |
| with mirrors | 15.8 | 22.1 |
| Mbit/s of copying, without mirrors | 0.64 | 1.17 |
| with mirrors | 0.90 | 1.25 |
| peers that one watches, without mirrors; with them | 19; 19 | 28; 22 |

    go test ./internal/replica/repair/sim -run Upkeep/shape_1 -v -upkeep 3h

| 100 real peers on a simulated network, 16 of them liars: `experiments/upkeep -blocks 512 -bundle 20000` | the release | now |
| --- | --- | --- |
| honest copies after the load; a minute later; at the end | 9.3; 9.5; 10.7 | 9.3; 13.9; 16.6 |
| copied in the six minutes after the load, in peers' shares of eight copies | 35 | 127 |
| copied for three departures and three arrivals, in the same | 7 | 20 |
| other traffic of a peer meanwhile | 15 kbit/s | 25 kbit/s |

So a peer spends two thirds more on pings, summaries and audits. The holders of spare copies could follow two owners, as mirrors do, and be watched by nobody. That was not tried.

A plan goes through each holder of each shard, and both have grown by 1.6 times. The simulation's tests take about 2.7 times the CPU at the whole width. Its profile is flat, so nothing cheap was left to gain.
The workloads with crowds of 150 and more spend most of their time in plans, and grow in the same way.

## What clients gain

A hint has a new flag, *spares*, in the lowest bit of its height. A client lists the 9th to 16th hosts only if they set it, which they do once they have filled 15 in 16 of those shards.
A level of mirrors could not stand for it: peers that start together offer their level before they have anything, and peers without mirrors gain the most.

| p50 / p99 in ms, `experiments/readpath -peers 2000 -clients 500` | seed 1 | seed 2 |
| --- | --- | --- |
| no mirrors, eight holders | 166 / 530 | 163 / 504 |
| no mirrors, the region | 158 / 445 | 155 / 438 |
| all mirrors, eight holders | 154 / 301 | 152 / 299 |
| **all mirrors, the region** | **153 / 297** | **151 / 297** |
| only each site's first mirror, the region | 155 / 356 | 153 / 380 |

Among 20,000 peers without mirrors it was 159 / 460, where the release has 168 / 493. So the region does not replace mirrors, and the further ones still gain 60 to 80 ms of the p99. The rule for mirrors is unchanged.
Most peers that it names now lie in the region, so mirrors add 2.4 copies, where they added 4.3.

Three rules had to change with it. A peer is *settled* by its places alone, or every peer would have been unsettled after a backfill, which fills about half of a region. A spare copy leaves no pointers, though it may lie past the 12th.
And first mirrors now get their room before spare copies, which could otherwise have left them 14% of a disk.

## What could not be deleted

| taken out | result, with the region |
| --- | --- |
| the reserve | deleted. Every newcomer that it passed over now lies in the region |
| the detection of crowds | `TestASybilClusterNeverCountsAsAllEight` fails in all four cases, and a survivor retires on the crowd's proof alone. `TestASybilClusterDoesNotHideBehindAnOldSize`, `TestLiarsThatDeclinePlacesHideNoPlainSybilCluster`, `TestASybilClusterIsNotLeftWithEveryCopy` and two of the bridge's fail too |
| the bridge's wait for the inner core | `TestAnUnseenSybilClustersReceiptsAloneStoreNothing` fails: an item is stored on five of the crowd |

The region keeps a shard on the honest peers that lie beside a crowd. But if those die, only the detection recruits others. The workloads were not run without either, since the tests had decided.

## The tests' width

Most tests of repair have 12 to 60 peers, and kill some holders. At the whole width many had nothing left to repair, and passed for that reason: one that waits for eight copies had them after a second. Others killed every holder,
which left too few hosts. So `peertest` and the simulation kept the fifth release's width at first, unless a test asked for the whole. [They no longer do](one-width.md).

At that width, 21 of 223 tests failed on a first run. Most were for their set-up, such as a network with no mirror left to test. These were not:

| at the whole width | what happened |
| --- | --- |
| 16 of 30 hosts trickle, and a slow holder has four last copies | 1 seed of 16 passed its limit of 9 minutes |
| 15 of 100 die, and the next 7 copy nothing | 1 seed of 19 took over 45 s. So many deaths pass for a partition, and only five are recruited at first |
| all other holders turn deniers | 1 seed of 21 had 4 copies after 45 s |
| a backfill into shards that spare holders already own | they copy 40% of it by repair, while it runs |
| every peer restarts | 33 to 43 audits for each, where there were 25, since it has more partners |

The lab's workloads always run at the whole width. `small/aimed` twice kills all holders of an item but one, which at 17 a time was most of its 40 peers, and 2 of 352 requests were refused. It now has 64, so the same share dies.
The refusals were the product's fault, so the workload of 40 is kept as `open/aimed`. [The review](review-of-region.md) has that, and the late rescues above.

One draw of `TestASlowLastHolderNeedsOnlyItsLinesTime` took 147 s where 136 are allowed, at the former width. The slow holder was recruited for another last copy, and passed a batch of that on before its own.
To let it pull no last copy while it has one would stop a network in which every line is slow, so that is left as it is.
