# A review of spread quorums, the hand-over of slices, and repair's last changes

The reviewer is a model that did not write these changes: [sparse-regions](sparse-regions.md), the lab's hand-over, the [rescue in a flood](bugs/rescue-trickles-in-a-flood.md), [two liars](bugs/two-liars-hide-a-last-copy.md), and optional work that gives way to clients.
It was mostly a reading. The figures are from the model of the bridge's planner, which has no network and no repair. The reviewer wrote the fix for fast liars, and nobody else has read it.

## Found

| fault | how it was known | cure |
| --- | --- | --- |
| Far receipts took a spread bundle's places | With no peer in the radius, 165 of 600 bundles settled on three of their nearest eight or fewer, and two on none. The test had all eight within the radius | the nearest eight are always due. 599 of 600 then had all, and were stored as soon |
| Fast liars make a spread quorum | below | below |
| Routine calls held up those for a loss | By reading. They cost four times as much in the same account, and one that has waited a minute goes first. With 60 lagging partners, a loss would wait about two minutes | routine calls have an account of their own |
| A slice that was placed could be handed over again | By reading. If its backup died before its bridge ended, a third machine offered it all anew, amid the faults, which would hide a loss | a placed slice is given to nobody |
| The soak no longer needed `tally` to end, or to place anything | By reading. The slices' exit codes had taken its place | it requires a tally that began after their end |
| Five identities on one host could hide a loss of locators from the census | By reading, of a count that went by the nearest eight owners | one owner of each host counts |

## Fast liars make a spread quorum

With a fifth of the hosts lying, five of eight are liars in 1% of regions, and five of 24 in 54%. A liar that keeps nothing can also sign first.
In the model they pass spot checks, and take 1 s over a batch where the others take 8. Over 20 seeds of 600 lots, 31 to 34% were called stored on liars alone. With no spreading it was 3 of 12,000 at most.

The nearest eight get their copies later. But a bridge gave last copies no more time than the first had taken, and its stocktake believes such liars.

| one seed, 600 bundles | all stored | on five of their own hosts | settled | on liars alone when the bridge may end |
| --- | --- | --- | --- | --- |
| no spreading | 15 min | 15 | 28 | 0 |
| spreading | 4 | 40 | 41 | 166 |
| the bridge waits for those five | 4 | 40 | 41 | 0 |
| **and those copies go before other last ones** | 4 | 21 | 41 | 0 |

**Not built.** Asking three of the five to be near still fails in a sixth of regions. Ten of 24 is as safe as five of eight, but gives up half of the gain.
Three teams of eight, of which one must make the quorum, would keep both. There was no time to try that on real machines.

**Afterwards** [ten of 24 was built](sparse-regions.md#ten-signers-not-five), since a killed bridge could otherwise lose a stored bundle.
The bridge stops waiting if copies come at under half a megabyte a second, or a few peers that trickle could keep it for hours.

**Tests.** `TestABridgeAwaitsAnHonestCopyOfWhatOnlyLiarsHaveSignedFor`, and two rows of `TestABridgeWaitsForLastCopiesOnlyWhileTheyComeQuickly`.

## What the reading missed

The reviewer passed the count of delivering holders, taking its bound of a minute for enough. With it, [the rig of the collapse](the-collapse.md#method) then failed in two runs of two, with up to a third of the requests at their deadline after the heal.
That count is switched on just as a partition ends, when every holder that comes back has let a sync down. It was [taken back](bugs/two-liars-hide-a-last-copy.md). That it was the cause is an inference from the times.

## What held, by reading

- **A merge after a hand-over.** A backup's count enters only the slow machine's record, and only once the slice is placed. Bundles are counted once, locators come from one bridge, and each has five hosts by one bridge's receipts. A missing record stores nothing.
- **An extract's list of names** has every locator, and the merge holds each shard's count against the reference.
- **Quorums** of a spread bundle still need distinct hosts outside crowds, a prompt core, and the roll call.
- **A client's repeated search of the index** needs an index that is known to exist, ends with the locator's search, and keeps its bound of eight.

Five partners that falsely say they doubt a peer can now slow its mirrors. That costs only speed, and was left.

## A second reading

Another model read the ten signers, the wait for a bundle's own hosts, the census's hosts, the rescue at an ample share, the alerts, the routine calls' account, and the faster walk, refusal and seconding. Only the first had a fault.

- **A spread bundle with eight or nine signers could be settled and never stored**, so its block was not counted. It waited for any peer at which it was queued, while settling waited only for those that work. In the model that befell 1 of 600 in one of two outages of 40 s, and 17 to 20 of 20 among 16 hosts of which half were full or dripped.
- **An outage passed for having nobody left to ask.** It had 350 and 380 of the 600 stored on too few signers.

Both are [cured](bugs/a-spread-bundle-is-never-stored.md).

A bundle's own hosts include the stand-ins that it had when it was spread. That is no wider than the quorum of one that is not spread.
The walk relies on buckets being in order with no ID twice, which their one writer ensures. The lists that seconding sorts have no other user by then. Neither was run under the race detector for this.

## Changed tests

| test | verdict |
| --- | --- |
| `TestOnlyTheBulkLaneIsBolderWhileNoClientAsks` | as strict. The bulk lane's share with clients is a quarter of what it was, and the usual share is still pinned |
| two other tests of the share, `TestMachines`, the lab's sockets, the bridge's model | new signatures and set-up only |
| `TestOnlyBundlesThatWouldWaitLongForFewPeersAreSpread` | stricter, in a sparse region. It no longer looks at bundles that were not spread, one of which stand-ins leave on six of its eight |
| the table of silences, a restarted peer's counts, the alerts | checks were only added. The critical alert now goes by shards that are known to be scarce, and the old rule warns after an hour |
| the soak | stricter: it excuses no refusal with a holder in reach when it was asked, reads the disks, and keeps 60 MB as a promise of its own. It now sends 80 requests a second, where its callers could reach 114 |
| Ethereum's suite | as strict. geth starts from the script that the README names, and the README's command is run too |
| tests that were only renamed | not read |

The hand-over's test passed 3 runs of 3 under the race detector, and that of late pages 20 of 20.
