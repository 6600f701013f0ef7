# Faults that testers found, and that are still open

The testers were models, and ran the program as separate processes. Each fault repeated, and its control passed. The causes are from reading the code. No fix has been tried, unless that is said.
The scripts are in `test/system/cases`.

| script | how it showed | cause |
| --- | --- | --- |
| `writes/released_peer_retires_first.py` | In a small network, a retiring peer waited for a peer of the release that had retired | It says no farewell |

## Leads that were not followed

- A lone `trace` of a block of 532 KB times out at 700 kbit/s. The first call after a block of 280 million gas takes 5.5 s of a gateway's 7.5.
- A retiring peer said for 130 s that 18 blocks were lost, in a backfill with gaps. `watchForLosses` keeps its old count while that lasts.
- A node's index stalls for 17 to 25 s after inodes return. An attester that is started on a full disk exits, and does not say `disk_failing`.
- In a short soak on starved cores (seed 7), the backfill barely moved for 80 to 160 s, in 3 runs of 3. With fewer neighbours on the same 5 cores, it ended after 190 s.
- With 16 shard bits, a bridge once logged no loss in 240 s after a block's listed holders were wiped. That run did not check the disks. In 17 that did, the block was gone, and the bridge noticed.
- At 3 Mbit/s a few blocks stayed unstored for minutes after their neighbours. With peers of 100 kbit/s that readers keep busy, 2 of 3 blocks were not stored in 60 s.
- `blackbox routers -seed 852664183` passes on 12 cores, with all 30 retired in 3.5 minutes. On 5 shared cores, where three quarters of all requests were refused, none had retired in 8.
- With 15% loss on a bridge's line, peers were sent 17 to 35 MB each for a block of 2.4 MB, mostly by other peers.
- `blackbox faults -public -mode short` passed 10 runs of 16 on shared cores. Four failures were the check's own, and are mended. One refusal was 0.24 s late (seed 383172121), and one run broke off after a peer had restarted 100 s late (448862927).
- A peer that is upgraded while it is cut off has no count of hosts yet, and may take the network for small.
- A mass death in a backfill, with `--download-limit` set, took 53 and 63 s to rescue.
- A pass over 640 blocks for lost locators took 190 s, since each step waits for the blocks that are lost.
- `status` from a line of 256 kbit/s called 5 of 20 sound peers failing, once.
- Behind a router that filters by address alone, a holder in a small network may not notice that its port has been opened.
- Retiring among 14 peers, half of them of the second release, stalled for 200 s in 1 run of 7, under overload. Drops among such peers have barely been tried.
- On a slow line, a batch of three receipts of one large block was refused in 1 run of 2, as on the release.
- An audit of a long part can overflow a line that has just become slower, for about a second, and [slow a client's read](bugs/late-pieces-lower-the-uplink.md).
- Peers that lie with remnants or gleanings of an epoch have not been tried on real processes.
- With 16 shard bits, an upgraded last holder among peers of the second release took 95 to 123 s to reach five copies.
- With 16 shard bits, nearly every locator of a young chain costs a file and an fsync. `Tidy` walks the folder every 10 s while writes wait, which takes 0.4 s for 45,000 files.
- `status --check --grace 10s` once called blocks lost that were on their way.
- Among misrouters, the members of a sixteenth had not all met 10 s after joining, in 3 networks of 75.
- `blackbox faults -mode backfill -seed 930293269` failed once on a machine at a load of 600: three peers were slow to exit, and a refusal took 3.9 s.
- At that load `blackbox crowds -seed 948994101` refused 1 request of 7,067, and in `upgrade -seed 445374904` a bridge stored 2 of 900 new blocks in 4 minutes. The upgrade passed on that seed with more cores.
- Of 400 batches of 1,000 entries at once, none was answered in whole, once, on busy cores. In a later try, 64 were.
- `blackbox faults -seed 461907468`, on 3 shared cores, had one refusal after 8.6 s.
- With no attesters, a stored hash past the pin is `too_recent` only when the time runs out.
- A partners' backfill with slow peers once took 194 s to end, against 40. A bridge once said `no_peers` for minutes while half of its 8 peers, at 100 kbit/s, were kept busy by readers.
- A wrong index that passes both samples is believed until a read meets a wrong entry. A kill between a drop and its sweep may forget the sweep.
- Data files that are copied over those of a running peer make it refuse nearly everything until a restart, with no advice in `/health`.
- A last holder that is back from a long partition may still wait in a backfill.
- With a restarted peer's quiet cut to 27 s, two simulated days left a shard at 7 copies for too long. That change was undone, and the cause may be a fault of its own.
- A holder that returns with its key and an older disk may pass for a witness of an outage. So may a peer that came back just before it, or that missed two.
- Six minutes after 109 faults among about 30 peers with no mirrors, half of all unknown hashes were still `unavailable`, though every shard had 8 copies. A run with mirrors did not show it.
- At 700 kbit/s a lone trace of 532 KB was refused at 10 s, though it came in time within a range.
- Ten overlapping retirements among other faults did not end in 412 s. There may have been too few hosts with room.
- On disks too full for spare copies and a growing chain, restarts of 40 s give some shards one to five more copies: `TestShortRestartsOnAGrowingChainCopyNoOldBlock` fails with `peertest.WithoutSpares`.
  A bridge leaves each new block on such peers as surplus, and every owner lists each of those parts at every move of the horizon.
- `TestSmallPeersComeToRestSoonAfterTheLastWrite` drops one shard late on seed 41, which CI does not run.
- In recorded loads on saturated cores, a bridge once took 686 MB, and three shards of locators had under 8 honest copies for 304 to 347 s.
- A call that reads 20 keys in turn is refused at a round trip of 590 ms.
- A block with 0.8 MB of input can cost 2.1 MB on a slow line.
- Under constant faults, a locator has four times been seen on 7 copies just after a drop. A kill or a full disk came just before each. The records are gone. A reading of the proof and the release found no way to drop on 7, but a holder that fails between its last summary and the drop looks the same.
- Beside a gateway that answers `overloaded`, a browser's 60 reads at `latest` took 5.4 s, against 3.2 before they shared their calls for a checkpoint. None was refused.
- In a shared backfill, an owner and its deputy that died together cost about 6.5 minutes. A partner that was cut off from the peers kept two finished ones from exiting, and builders dropped an honest partner after a short partition. Each was seen once.
- A load of 600 s among 74 peers of mixed releases, on saturated cores, had 38 refusals with a holder in reach, and its nine partners had not exited at its end.
- `pin` takes no `--bootstrap`. With the root file's bootstrap peers gone, it blames peers that run.
- By reading: `status --check` passes if a scarce page or tile loses its last copy during the grace. The manual's restore deletes `chain` before the copy has been accepted.
- By reading: in JavaScript, one stalled long reply holds up a gateway's other long ones, and `close()` does not end an extension's engine.

**Three open tests pass at the width of 16, though nothing was fixed for them:** `TestHeavyShardsNeedLineTimeOnlyForLastCopies`,
`TestASlowLastHolderThatDoesNotKnowItsSpeedNeedsOnlyItsLinesTime` and `TestTheSmallSideOfALongPartitionAtMostDoubles`. Their known issues stay until other seeds and sizes are tried.

## Tests that fail now and then

| test | how often | what is known |
| --- | --- | --- |
| `TestARestartOfEveryPeerCopiesNothing` | was 1 run in 50 to 100 | [a cause is fixed](bugs/queue-marks-a-peer-as-failing.md), with too few runs since to prove it |
| `TestAPartitionOfHalfAMinuteCopiesNothing` | 1 of about 100 logged runs, and once more | In the logged run a peer's measured uplink moved late, and named a new mirror. That is not counted as due between its start and its source's audit, so the wait for mirrors ended early. The wait now outlasts that gap, with too few runs since to prove it. A hint that moves after the wait can still fail the test. At the width of 16 it failed 1 run of about 35, for another reason: two shards got a fifth copy as the partition healed. The wait of 27 s and a ping's 4.5 leave it 1.5 s, of which the last look takes one. That is a guess from a mixed log |
| `TestAFullRegionSpillsIntoTheNext` | was once in about 30 runs | [Two](bugs/receipt-for-a-mirror.md) [causes](bugs/mirror-on-a-larger-count.md) that fit a count of 7 copies are fixed, with too few runs since to prove it. Its load has once passed its limit of 120 s, which is not traced. Three loads since took 52 to 71 s, and the first blocks were stored after about 30 |
| `TestALastCopyIsRescuedWhileAnEighthIsBeingReplaced` | twice in about 30 runs, and once since [the patrol is paced](bugs/patrol-of-large-heads.md) | that was in [its set-up](bugs/mirror-due-at-one-instant.md), which is replaced |
| `TestAPeerThatCallsEveryoneNoticesItsOpenedPort` | was 3 of 667 runs | [The cause is fixed](bugs/one-liar-hides-an-opened-port.md) |
| `TestFullAndDeadPeersArePassedOver` | was 1 run in 230; none of 360 since | [a cause is fixed](bugs/dead-dialer-holds-up-a-load.md). Its slowest run since took 18.4 s of 20 |
| `blackbox faults -mode short` | 1 run of 7, at a load of over 400 | a refusal took 3.4 s, against 3 |
| `TestAPullGoesOnInsideABlock` | once or twice, at a load of over 100 | did not repeat in 72 runs |
| `TestLiarsCannotTalkAPeerOutOfBeingReachable` | 2 of 4,651 runs; since the last fix, none of 6,617 with 5 peers, or of 231 in whole | [six causes are fixed, and two more traced](bugs/one-liar-makes-a-peer-unreachable.md) |
| `TestAPeerBehindARouterTakesNothingEvenAfterARestart` | was 1 run in 400, and later 1 in 800 | the peer had no verdict. [Both](bugs/hidden-peer-stays-unchecked.md#one-run-in-400-still-failed) [causes](bugs/two-relays-arranged-every-miss.md) are fixed |
| `TestHoursOfFaultsWithLongShardsAndDifferingTables` | once, on a planner that was not kept | its seeds fix it, so only a change to the planner can bring it back. The checker expects a peer to take a shard that just fits, and the planner keeps a quarter more for code. A checker that allowed for that was judged less strict, and taken back |
| `TestMachines` | whenever it gets under half a core | [traced](bugs/machines-test-under-load.md). It now has [cores of its own](steady-ci.md) |
