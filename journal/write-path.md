# How a bridge writes

**Decision.** One offer holds all that waits for a peer, across shards. The bridge sends a bundle once and peers pass it
on. A peer's receipts count once it has given an item back.

The pacing described below has since been replaced: see [placer.md](placer.md) and [shuffle.md](shuffle.md).

## The problem

A block is one bundle and about 55 locators, each in another shard, in 8 copies. Sent one by one, that is about 450 calls,
fsyncs and signatures a block, and 8 copies through one link. And a peer that signs and keeps nothing looks like the best.

## Measurements

The tests' network (`internal/bridge/network_test.go`) on a simulated clock and `wan`: 60 real peers, 400 blocks at
0.3 of full size, which are 7,288 items and 31 MB, through a bridge that sends 10 Mbit/s. One run each. The liars are 3 each of
`forget`, `stall`, `drip` and `junk`. Each variant was a one-line change: `fanOut` false in `lane.send`, or
`readsBack` always true.

| variant | liars | seconds | copies sent by the bridge | receipts | items with under 5 honest receipts |
| --- | --- | --- | --- | --- | --- |
| **as built** | none | **34.5** | **1.23** | 2,683 | 0 |
| no fan-out | none | 228.9 | 8.45 | 3,644 | 0 |
| **as built** | 12 | **51.7** | **1.71** | 2,627 | **0** |
| no spot checks | 12 | 53.7 | 1.79 | 2,928 | 804 |

So a receipt covers 22 items on average, and spot checks cost no time. Drippers pass them, since the part that is read is
small. They do hold the data, and are dropped as sources once other peers complain.

At the tip, with 150 peers of which 30 lie, full-sized blocks every second and the same link, 40 blocks were each stored
1.6 to 6.5 s after they became final.

In real time, 1,000 full-sized blocks on 100 peers in one process, 20 of them liars, took 22 s while other work kept the
32 cores oversubscribed. A run of 33 s just before used 214 CPU-seconds: verifying items 22%, repair's planning and audits
28%, the store 7%, and the bridge's own placing under 1%. A load is bound by the eight replays of each block.

## What went wrong

- **The first real-time load crawled at 1.3 MB/s**, though every test on the simulated clock passed. Peers that shared the
  bridge's link each reported their share as its speed, and the transport's estimate fell to its floor. That was fixed in
  the transport (`eecb4dd`).
- **Then the bridge's socket sent 65 MB for 32 MB of replies**, and its own link dropped a third of the packets. The
  transport now backs off under loss (`411e6d7`), which took "copies sent" from 1.94 to 1.23.
- **Fan-out undid itself under load.** A peer gave a source 1 s, and one complaint ruled that source out for 30 s. On a busy
  machine the bridge had sent 746 MB when 689 of 1,000 blocks were stored. Sources now get 3 s, complaints are a debt that
  time pays off, and a lot with no good source gets a second seed before it is sent to all. A whole load then sent 316 to
  363 MB, though the transport had changed in between too.

## Choices that were reasoned, not measured

- **Batches by peer, not by shard.** A bridge with 2,000 blocks has under two locators for each of 65,536 shards, but 44 for
  each of 20,000 peers. So few are sent directly: fetching them from eight sources would be eight calls in place of one.
- **Doubted receipts count in the end.** Otherwise a network in which every peer refuses reads could never finish a load,
  though each block has the five receipts that the promise asks for.
- **A restart offers unsettled blocks again**, and does not count their saved receipts. A peer that has the item answers
  without fetching it, and one that has died meanwhile is not counted.

## A thin backfill

**Decision.** A backfill places a whole wave at once, so that one offer brings a peer its locators and its bundles. A busy host keeps
its share, and is asked again later. The bridge believes only the peers that two others name.

With 1,000 bridges and 20,000 peers, a bridge's 2,000 blocks are 44 locators and 0.8 bundles for each peer. Every call is
then to a stranger, and what counts is calls, not bytes. The design above was made for hundreds of peers. It sent locators in
waves of their own, after the bundles, and a thin batch took a manifest and two pulls. It also kept as few as 4 offers open, each
of which a staller's spot check held for 5 s: 667 stallers alone would have cost a bridge over ten minutes.

The same proportions were simulated with one bridge: 1,200 real peers, 120 full-sized blocks, 20 ms each way, and 200 liars. One run each.

| | offers a peer | datagrams to the bridge | seconds | receipts an item |
| --- | --- | --- | --- | --- |
| before (`9f7c46b`) | 2.65 | 23,236 | 18.4 | 8.6 |
| whole waves, locators with the manifest (`489a036`) | 2.17 | 15,203 | 12.8 | 9.1 |
| and no trial offers to a peer that a spot check refuted | 2.11 | 15,037 | 12.5 | 9.1 |

An offer is one signature and one fsync, so a block costs 21 of each. The guess had been 1.5 offers a peer. Two thirds of all lots need
a stand-in for a liar, and most peers get a second, small offer for those. Receipts rose because a liar now gets its bundles
before it is found out.

Processor time was measured on 12 lab machines on one busy computer: 240 peers, 20% dishonest, 2,400 blocks. Temporary edits cut
batches to about 40 items, checked every second receipt, and shrank the caches of keys. The edits differ a little between the two
designs, and the computer's load average was 90 to 200, so the figures are rough.

| | ms a block, peers | bridge | on disk, GB |
| --- | --- | --- | --- |
| before | 233 | 29 | 5.7 |
| whole waves | 145 | 34 | 4.3 |
| later, with a faster replay, store and transport too; four runs | 62 to 72 | 14 to 19 | 4.3 to 4.4 |

**Popular code is left out of pulls.** A bundle is 157 KB of data and 58 KB of packed code, over 600 blocks of seed 1. The best 24
contracts are 34 KB of that, the best 64 are 40, and the best 128 are 45. A pull names 36, which fill its datagram.

**Busy hosts.** Passing a busy peer leaves [holes](small-machines.md#holes-in-shards). Waiting inside the offer, as before, lets a thousand
bridges poll the slowest machine together. So the pause is the host's, and other hosts go on. In its first version each refusal doubled
the pause, even those of offers that were open together. That was blamed for a tail of 30 s and changed, but the tail stayed. It was
on the four machines that had half a core each.

**The throttle did not see full processors.** It rose to 256 open offers, while they took up to 8 s: peers still asked for manifests
promptly. It now counts a share of an offer's whole time too, and each refusal.

**Invented peers.** A client's survey takes the union of answers that disagree, since a missed peer costs it more than a dead one. A bridge that
plans all at once pays two timeouts for each. Copying again the slices of an unlikely size was tried (`002584a`), and a bridge in the next
runs still offered to some 30 invented addresses. Now two answers must name a peer. That is not enough where honest peers have copied the same
names: with 16 misrouters among 96 peers from the start, from none to half of all tables still had invented peers after two minutes, and 7 loads of 24 were
slow or went past a nearest host. That is [mended below](#three-tests-that-had-been-eased).

**A spot check skipped the history proof**, which is half of a locator's reply. So a peer that sends junk passed whenever it spoiled only that. It showed
as one failure of a test, with 5 honest copies of a locator. The whole reply is now compared. That was the cause: with only this change
undone, the test failed in 2 runs of 196, and with it in none of 509. Runs differ in the order of goroutines and in the product's own random draws. The test has no misrouters.

**Many bridges, uneven machines.** Real placers were run on a simulated clock against a model of the peers, in a temporary test: 400 bridges, and 400 hosts of 20
peers, each host one queue of work. An offer cost 7 ms and a bundle 14 more, both guesses. A fifth of the hosts took twice as long, and one three times. One run each.

| a busy host is passed after | the slowest host's work | the last bridge ends | hosts that were passed at all | peers passed on the slowest, by all bridges, of 8,000 |
| --- | --- | --- | --- | --- |
| 90 s | 517 s | 540 s | 80 | 130 |
| **3 minutes** | 553 s | 585 s | 28 | 21 |

So a load ends about when the slowest machine has done its share. Slow hosts refused about as many offers as they took, and their queues reached 7 to 11 s.
**None of this section has run on separate machines.**

**Write slots.** Two hosts could hold all 8 of a peer's. Now 8 hosts have one each, and share 3 more.

Not built: putting runs of consecutive blocks in one shard, which would cut a bridge's bundle offers but gather the newest, hottest blocks on
a few peers; and passing locators through relays, which would hold data that is not theirs and must carry receipts back.

## Three tests that had been eased

Three tests of the thin backfill were made easier when they failed, or when a constant changed. They are back as first written, and the product changed instead.

**Two offers a peer, with a sixth lying** (240 peers). Liars are found out at different times, and each finding sent its neighbours another offer. A small second
offer now waits while first ones are open (`76c74a9`). Offers fell from 521 and 526 to between 386 and 405, in four runs; the limit is 480. The wait is up to 7 s, once for
each peer. What it does to a large load's time was not measured.

**A host that is always busy is passed in 4 minutes.** The old code met that in 48 runs of 48, but the host has only two peers. Each peer was given up after a pause of its own, so
a host of eight failed 2 runs of 2. A host is now passed whole, and both cases are tests.

**No load goes astray with 16 misrouters among 96 peers from the start.** There were four causes, and each hid the next.

| change, each on top of those above | failed runs | what was left |
| --- | --- | --- |
| none | 5 of 24 | |
| [members try a copy before believing it](routing.md#invented-peers) (`6bbdaab`); after a silent second, the bridge also asks peers that it believes | 8 of 300 | peers declined their own shards |
| invented neighbours cannot shrink a home slice (`23109f7`) | 4 of 210 | the survey missed a real peer |
| two members of a slice must be heard | 12 of 227 | it waited for invented guides, though it had enough |
| and they get a second to answer (`c6bd4d9`) | **0 of 330** | |

The second row had first passed 120 of 120, so such a count proves little. The longest survey of the last row took over 6 s, of the test's 10. In 2 of 316 runs that were
looked at, the bridge still believed one invented peer, and finished in time. A tally also no longer stops at five answers of any kind, but at four that are mostly borne out; that was not measured alone.

## The slowest machine sets the time

**Decision.** A backfill's last blocks are stored without the hosts that are behind, which get their share later. Slow hosts are seldom
named as sources. The store [reuses its journal](store.md#laps), and an offer carries the token for the call back.

A trial on 270 machines in the full test's proportions (`b083fb2`) stored 99.3% of its blocks in 230 s, and the last in 381. The slowest machines
had no idle time for 300 s, while others had up to half. Late blocks were one to four of a bridge's 540, and most had 7 or 8 hosts at once. So they
were probably bundles whose first copy was queued at a slow host: no other copy is sent until that one is taken. A test with five busy hosts of
twenty had 42 of 60 blocks stored after 30 s, and now has all. The longest pause for a busy host also fell from 25 s to 10, and a quick receipt cuts it by up to eight.

A first offer to a stranger was 10 small datagrams, the locators' train, two key agreements, a signature and an fsync; a second offer was 8, since the bridge had forgotten
the peer among 20,000. They are now 8 and 4. That is counted from the protocol. A block takes 14 offers in the trial's receipts, and 18 among 120 peers.

Real processes were run on six cores of a busy computer, with 120 peers and 20% liars. For the first row, each machine's range went through bridges of 12 blocks, so
that batches were thin. For the others, 24 machines had batches of 200 KB, and 7 or 8 of them shared one core. One run each, old → new.

| change | run | peers' ms a block, user + system | their wakings a block | |
| --- | --- | --- | --- | --- |
| laps, timer slack, sources and tokens (`bc40603`) | side by side | 78 + 33 → 75 + 25 | 1,307 → 984 | |
| the same | in turn | 61 + 24 → 52 + 15 | 810 → 477 | a slow machine sent 150 → 132 MB |
| the end of a load | in turn | 68 + 19 → 86 + 24 | 763 → 981 | all stored in 151 → 142 s |
| the same | side by side, at a load average of 500; stopped unfinished | 3% more for each item | | after about 220 s, 1,401 → all 1,920 blocks stored, with as many receipts |

Runs in turn say little of processor time, since other work changed it by a quarter. **None of these changes has been timed on separate machines.**

Go's monitor thread was 5.5% of a load's profile, since every write to the disk wakes it. A timer slack of 1 ms alone cut wakings by a third; a peer has 0.5 ms.

Wrong guesses, and what was not built:

- **The bridge's uplink** would need 14 minutes for its locators at 10 Mbit/s. But a load runs at `lan` speed, so it never shows in a test. A real bridge for
  20,000 peers sends eight or nine copies of each locator itself.
- **Choosing sources by lag** was expected to take a sixth off a slow machine. Slow hosts already sent under half as much as others, since they get bundles late.
- **Shorter locators.** Shared history proofs and keys would save about 3% of the datagrams, on paper. Leaving out all code that a peer has on its disk would save 8%, for a filter and a second kind of pull.
- **Bundles only for peers that have passed a spot check** would save a tenth of the copies, but the liars' own repair would fetch them afterwards.
