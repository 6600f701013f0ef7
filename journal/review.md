# A review of the code

A reader who had written none of it followed one trace, one write and one repair through the packages. Each suspicion
was first made into a test that failed. No way was found to get a wrong trace, or to lose a confirmed write.

## Faults found

| fault | measured before the fix | fix, and its test |
| --- | --- | --- |
| With a root file that has no attesters, any peer could end any request by showing a later checkpoint, and was not banned | a refusal, with an honest holder up | a lie for a pinned block, "not here" for a locator: `TestUncheckableCheckpointEndsNoRequest` |
| A holder that put all of its offer's bytes in the last part seemed about to finish for as long as it sent anything | a refusal at 10 s, with an honest holder up | bytes past the promised end are not progress: `TestFalseSizesDoNotHoldAFetch` |
| Empty pieces counted as progress | | all but the last must be full: `FuzzSealedPieces` |
| A cache's search for a copy counted as demand at every peer that it asked, and they searched in turn | 64 requests for a hash that does not exist caused 12,773, among 200 peers | it asks the nearest 11 hosts only, and causes 293: `TestDemandForNothingSetsOffNoChainOfSearches` |
| A repeated ask, with no token, had a piece sent again without end | 22 bytes out for each in | the bound on pulls covers asks: `TestRepeatedAsksDoNotReplayAReplyForEver` |
| The first 16 pieces of each call passed the download cap | 35 times the cap, in replies of 15 KB. It also made a devnet test fail now and then | every reply is paid for: `TestDownloadCapCoversManyShortReplies` |
| Spare pieces were sent on a full link | `TestStandingBacklogDoesNotOverflowTheUplink` failed 7 runs in 10 | none for a reply that queues; 20 runs of 20 pass |
| A newer root file lifted a client's bans | | bans are kept by chain: `TestBansOutlastANewerRootFile` |
| A part with one blob twice put the two ends' numbering apart, so an honest sender's later items were wrong. Larchain makes no such part | | `TestBlobTwiceInOnePartShiftsNoOther` |
| A peer could draw a census out over 5,000 listings of 4,097 entries | | `TestBundleListingsAreNoLongerThanTheirShard` |
| One stranger could keep repair standing aside, and one slow partner could take every slot for syncs | found by reading | `internal/repair/liars_test.go` |
| OpenZeppelin's licence was missing | | it is beside the contracts |

**One fix was wrong.** Keeping every ban by chain let a root file of a forked history ban honest peers under the right
one too. The [outside check](outside-check.md) found that. A path that misses a pin shows only that two sides disagree, so
such a ban now stays with its root file (`TestRootFileOfAnotherHistoryBansNobodyForTheRightOne`).

## Memory

Heap profiles were taken at each new peak of `blackbox faults -mode half -seed 328866870`, which had shown 82 MB. The worst
live heap was 30 MB: up to 11 MB in replays of repaired items, nine at a time on two processors, and up to 6 MB of records
that the cache had just read from disk. Now two replay at once, and such records get 2 MB. One run each:

| build | worst honest peak, MB |
| --- | --- |
| before, with the profiler linked in | 61 |
| both changes, with the profiler | 59 |
| both changes | 53 |
| **and a memory limit of 36 MiB, or the live heap and 14 if that is more** | **47** |

The first two rows show little gain: audits, eight at a time, then made the peak. The last two ran side by side, and the
limit cost 2% more user CPU for the whole network.

## Tests that had been changed

Every commit that took a line out of a test or a workload was listed, and those of fault tests were read.

| test | change | verdict |
| --- | --- | --- |
| `TestBacklogDoesNotTalkTheLinkDown` | one last reading became a mean of 15 | Weaker: a mean forgives a late fall. The estimate was no sawtooth by then: in 12 runs it never fell, and ended at 103 to 123 Mbit/s against a limit of 80. The first assertion is back |
| `TestTheSmallSideOfAPartitionCopiesLittle` | the partition went from 75 s to 60 s | Weaker. 75 s is back, and passed 25 runs of 25, the closest with 788 items against a limit of 792 |
| the oracle's `TestRandomPrograms` | 500 seeds became 400 | Weaker. 500 pass, and are back |
| workloads `small/tip` and `small/churn` | half the block rate; 177 s for 300 s, with more churn an hour | Lighter, to save time. The old ones were run again, and every promise held |
| workload `small/tight`, `repair/room_test.go` | more data; fewer and larger disks, with less to spare in all | Not weaker in room. The second has 16 peers for 24 |
| `TestGatewayEqualsTheArchive` | no longer asks for block 0 | Follows a documented change: peers do not store it |
| `TestCancelledCallsLeaveNothing`, `TestAbandonedFetchesLeaveNothing` | a count of goroutines became goleak | As strict: a leak can no longer hide behind another goroutine's end. Its retries allow under a second more, after 10 s or a minute |

## Left as it is

- **Someone on the path can have an honest peer's address shunned**, by answering a call that names no key, or
  the forger's own, with a lie. The honest key is not banned. Without shunning, a liar would only need a new key. The term was a day.
  For calls to the honest key it is now as long again as the lies went on, 10 minutes at least; new keys buy a liar 11 lies in three days, where they bought 3.
- Forged addresses can still make a peer fetch four items a second for its cache.

Three more were left then, and have been fixed since: two hosts could take all of a peer's slots for writes, an unreadable sector
stayed listed, and no command read a bridge's receipts.

## Fuzzing

`scripts/fuzz` runs each target for 10 minutes on one core. Seven targets were added. `FuzzDatagram` could never get past the
cipher, so `FuzzSealedPieces` plays a peer that owns its key. `FuzzReplies` answers a whole fetch, and `peer.FuzzRequests` asks a
whole peer.

All 44 targets ran their 10 minutes, with no finding, at the lowest priority on a loaded machine. Most made 0.3 to 10 million
runs. Those that simulate a network, or run geth, made far fewer: `peer.FuzzRequests` 3,486, the oracle's 3,313 and
`FuzzReplies` 56,176. Nine targets whose code had changed since ran again at 5359e58. One of them, `FuzzListing`, ended at
10 minutes with "context deadline exceeded" and no failing input, which seems to be the fuzzer's own stop.

With two processors each, the packages' tests took 850 s of CPU in all, 340 s of it in `workloads` and 200 s in `lab/devnet`.

## A second reading

All changes after `9f7c46b` were read in the same way: late hashing of the tape, pooled memory, the tree's new hash, raw system calls,
bad sectors, caches of first parts, repair's pace and introductions. Again no way was found to get a wrong trace, to lose a confirmed
write, or to have an honest peer banned.

| fault | measured before the fix | fix, and its test |
| --- | --- | --- |
| A pull counted any key that the store had as sent, unchecked. A liar could answer with old items, and the honest source whose list was used then counted as copied | with one honest source of 7, gaps were still open after 5 minutes in 4 runs of 4. With four honest ones the first test passed | the store is counted afterwards: `TestItemsThatWereNotAskedForFillNoGap` |
| A bridge's spot check skipped the history proof | a test that failed now and then; with half of the peers sending junk, 6 or 7 honest copies in 6 runs of 6 | `TestNoSenderOfJunkPassesItsSpotCheck` |
| Honest peers copied names that misrouters had invented, and then declined shards that were theirs | the test had been weakened; as first written it failed 4 runs of 25 | a copy of the table is tried first: `TestInventedPeersDoNotSpread` |
| A table that kept swinging could put off every plan of repair | found by reading | that wait applies only to a peer's first 3 minutes |
| The systemd unit hid `/proc/stat`, so a packaged peer would never have yielded | found by reading | `ProcSubset` is gone; the unit still scores 1.2 |
| `routing` did not compile for 32 bits | | a constant is divided first |

- **Other processors.** The tree's tests passed under QEMU as Nehalem, Haswell and arm64, which covers `gohashtree`'s plain, AVX2 and ARM code. Its AVX-512 code,
  for processors with no SHA instructions, was not run. `disk`, `transport`, `smt`, `vm` and `bundle` pass as 386. macOS and FreeBSD compile, and Windows does not.
- **Races.** `-race` found none in 13 packages, or in the chosen tests of `bridge` and `repair`. Those two need `-cpu 1`: otherwise the detector itself stops at once, on a failed check of its own.
- `deadcode -test` finds nothing. Without `-test` it finds only the Go client, the simulator and test support.

### Tests that were changed

No file of a workload changed. Tests that only follow a signature are left out.

| test | change | verdict |
| --- | --- | --- |
| `TestABackfillIsNotSentToInventedPeers` | its liars began only once the network had formed | Weaker. It is back, and passed 48 runs of 48 once the system was fixed |
| `TestABackfillGoesPastAHostThatIsAlwaysBusy` | 4 minutes became 5 | Weaker: 4 failed 1 run of 60. It is back, and passed 48 of 48 once a host was passed whole |
| `TestSeedOneDoesNotChange`, the golden tape, items and evidence | new hashes | The chain did change, with the tree's hash. Transaction roots, receipt roots and gas of its 200 blocks are as at `9f7c46b` |
| `TestALastCopyDoesNotYield` | 3 copies within 45 s became 2 within 30 s, and then 2 within 45 s | **Weaker, and not restored.** At `73b863d` the first form fails 6 runs of 6, with 2 copies. The pace spares only a last copy. Larger shards [miss even the present limit](calm-repair.md#still-slow) |
| `TestRepairYieldsToABusyMachine`, `TestPaceUsesIdleTimeAndKeepsDeadlines` | 90 s without an eighth copy became 85, with larger shards; new bounds | They follow a faster pace: less yielding is required, and repair must end sooner |
| `TestBusyPeerRefusesAtOnceAndStallersLoseTheirPlaces` | 8 hosts for 2, 200 ms apart for 1 s | Stricter: another host must get in at each step. Its limits are the same |
| `TestTheCollectorFollowsTheHeap` | 100% became 200% | Follows the new setting |
| the tape's tests | refusals are checked with early and with late hashing | Stricter. `TestClimberIsSHA256` went with its code, for `TestBatchesOfEverySizeAgreeWithTheDefinition` |
| the planted `skipped-hash-checks` | the same three checks, in their new words | As strict |
| `TestRealSocketsAreDelayed` | became `TestRealTrainsArriveDelayedAndInOrder` | Stricter |
| `TestAThinBackfillTakesUnderTwoOffersAPeer` | more peers, full blocks and liars, under the same limit | Stricter |
| the outside check of repair | a copy is dated when it is proved, not at the end of that pass, and long chains are asked about with more at once | The same limit and proof. It no longer charges its own delay to the network, so it can pass a run that it used to fail |
| the lab on many machines | the sweep repeated 4 of a machine's requests, where it had traced 2 random blocks twice; repair was timed by what peers list, not by what they serve | Weaker. [Both are back](lab-design.md#two-savings-that-weakened-a-check): `TestMachines`, `TestAListedCopyCountsOnlyWhileItIsServed` |

### Left as it is

- The rules version is still 1, though the tree's hash changed. A client would take the peers of a network from before `9340604` for liars, and its evidence for forged.
- An introducer knows the ticket, so it can pass a client a holder's token for another address. That costs the client a round trip.
- One false claim of size can make a holder think that it has a last copy, and refuse other pulls for 3 s after each pull of that shard.
- On real sockets the lab now keeps each sender's packets in order, whatever the jitter. No workload has any.

## A third reading

The changes from `530e2b6` to `96cc2d0` were read closely, and those from `b083fb2` on more lightly: the journal's laps, invitations,
doubts, the interpreter's loop and the tape's ascents. No way was found to get a wrong trace, to lose a confirmed write, or to have an
honest peer banned.

| fault | measured before the fix | fix, and its test |
| --- | --- | --- |
| An audit's time followed from the size that the audited peer had listed | by listing 15 MB, a staller held one of 4 to 8 audit slots for 485 s, and a dripper passed after 65 s | the size counts only up to 256 KiB more than has come, so both fail within 15 s: `TestAListedSizeBuysNoTime` |
| `eth_getLogs` took a null among a topic's choices for the zero hash. In go-ethereum it matches everything | no logs, and no error | it matches: `TestLogsAreFilteredAsReceiptsHaveThem` |
| It ignored a range beside `blockHash`, and took a null address for zero | | both are refused, in the same test |
| The protocol allowed any Zstandard frame, but the decoder's limit on memory also bounds the window | a streamed frame of 20 KB was an invalid proof. Peers make no such frame | the protocol names the limit |

### Against what the code relies on

| | checked | result |
| --- | --- | --- |
| `gohashtree` | the tree's tests on a copy with the SHA instructions switched off: AVX-512 on real hardware, and ARM's NEON under QEMU | pass. These paths had not been run |
| `klauspost/compress` | blobs of 0 to 65,536 bytes, two frames in a row, and 5 MB of zeros | the limit holds; see above for the window |
| `fdatasync`, rename | by reading: torn and stale laps, and a failure at each step of emptying the journal | no mismatch |
| UDP | by reading: the limits and errors of segmentation and joining | no mismatch. A socket on all addresses may answer from another than was called, which [the peer's page](../docs/peer.md) now says |
| `tlog`, `net/http`, JSON-RPC 2.0 | by reading: hashes, deadlines, batches, notifications and ids | no mismatch |

### Tests that were changed

From `530e2b6` to `96cc2d0` seven lines left tests, and none left a workload. No test was weakened.

| file | lines | verdict |
| --- | --- | --- |
| `routing/routing_test.go` | 3: a key and a contact are made by two new functions | the same values |
| `experiments/upkeep` | 2: a constant joined a block, and the first bundle's size follows a new flag | the same without the flag |
| `experiments/repairtime` | 2: the log line | it gives the time to the eighth copy beside the old figure. The assertion is the same |

### Tidied

`routing/upkeep.go` and `transport/sender.go` each had two jobs, and were split. An item's size was summed in two places, and
`beat.Sleep` written out in two. `Target.Hash` and `Endpoint.Key` had no caller but a test. No field of a `Config` is set by tests alone.

### Left as it is

- A peer that sends junk at 32 KiB/s, and breaks off before the last part, can still hold an audit for 8 minutes. It gets a strike.
- An honest peer on a congested line may no longer fall 13 s behind early in a bundle of over 256 KiB, and catch up later. That earns a strike, not a ban.
- A dripper that understates its claim's bytes passes when the audit draws a nearly empty bundle, as any dripper did before `8a08064`.
- `6c43e4f` and `5d706d8` mend fault tests that failed now and then, and have no test of their own.
- `admit` and `fetch` each have a few lines that check an item against the log, and each lets two replay at once. `fetch/search.go` and `repair/desk.go` are long.
- The gateway reads a request's body, of up to 5 MB, before that takes one of its 256 turns. Only the number of connections bounds those.

## A fourth reading

The changes from `96cc2d0` to `90202a7` were read: named code and shared stubs, three replies at a time, tight disks, and bulk fetches.
No way was found to get a wrong trace, to lose data, to have an honest peer banned, or to make two peers wait on each other.

| fault | measured before the fix | fix, and its test |
| --- | --- | --- |
| A pull took no item until all its lacking code had come, though its time follows from the items' data alone | 100 bundles with 24 KB of new code each, at 500 kbit/s: none in 30 s, and each later pull starts afresh | the items before the first missing blob are kept: `TestABatchWhoseBlobsRunOutOfTimeKeepsItsFirstItems` |
| The outside check refilled an empty `junk` peer while copies were being counted, on the belief that it sends no true item | by reading: it spoils a batch in one place, and repair keeps what came before. That could hide a loss from *repaired* | it is refilled after the count. Seed 85981794 passes with the refill forced |

The first also showed on the default ledger. These are the bundles that an empty peer with a download limit of 250 kbit/s copied from seven holders
in 20 simulated minutes, in 8 runs each (ledger seed 5, links of seed 3). From 500 kbit/s up, single runs showed no such difference.

| | bundles |
| --- | --- |
| `96cc2d0` | 0, 42, 45, 52, 55, 68, 81, 87 |
| code named | 0, 0, 0, 0, 51, 60, 62, 74 |
| first items kept | 39, 47, 49, 55, 61, 69, 69, 86; and 11 in an earlier trial |

### Tests that were changed

No line left a workload.

| where | change | verdict |
| --- | --- | --- |
| `blackbox`, *liars* | an empty `junk` peer is refilled, and each must be caught | stricter. The failure was the check's: it had asked nothing |
| `blackbox`, elsewhere in `5da5813` | the forger, `progress.json`, a user's contract and several probes moved; the survivors with room are those above 40 MB | the same or stricter |
| `blackbox`, quiet journals | up to 1 MiB may stay, where it was none | **looser**, as the docs now are. With `Tidy` switched off both forms pass (seed 211211175), probably since a scrub empties the journal. Only the store's own test covers it |
| `TestAFullRegionSpillsIntoTheNext` | `844d048` gave its load 5 minutes, not 2 | that was looser, and [hid a fault](tight-disks.md#a-slow-spill). `90202a7` mended it, and the limit is 2 again |
| `trace/usage.txt` | a malformed `gateway --listen` exits with 2, in `values.txt` | as strict: 2 is the documented code for wrong usage, and the message is matched more closely |
| `store`, `holdings` | `PopularBlobs` and `Pull.Have` are gone | the fuzz test still parses every bundle's blobs |
| `admit`, `serve` | a false invitation's key comes from another invitation; a benchmark's holder moved to `hosttest` | the same |

### Left as it is

- Copies may spill to the 88th host, and a client's search was seen to reach the 89th. So a few joins can hide a copy at that edge while all nearer disks stay full.
- From a lone holder with an upload limit of 150 kbit/s, nothing was copied in 20 minutes, at `96cc2d0` too. At 300 kbit/s it was. The flag allows 100. [Since mended](slow-holders.md).
- A wrong answer to a handover's spot check brings an audit, and no ban. A holder could already put a handover off by saying "busy".
- If no peer passes the bridge's spot checks, one that says "full" keeps an item from counting as stored. [That stays](tight-disks.md#one-full-peer).

## The tests that changed after the first release

A reader who had written none of the changes went through every test of `b6ef0fa` that was changed or removed, and the new ones that were loosened after
they had failed. Stricter forms were run again. To find liars that no longer lie, the test files of ten packages were themselves run under coverage.
That found nothing: each idle liar's code did run, but too late or to no effect. Logging what each was asked found them.

### Faults behind the tests

| test | fault | measured | now |
| --- | --- | --- | --- |
| `fetch.TestAQueueMakesAFetchCheaper` | If the first late answer came from a known peer that the root file also names, the queue was never learnt | 5 of 100 runs failed, with up to 210 KB for an item of 83; none in the release | mended in `3fbc681`: 0 of 200 |
| `census.TestAPeerBehindARouterIsNoCopy`, wanting exactly 4 | Only the first missed dial through each relay could raise suspicion, so a peer that had missed five took itself for reachable | 5 of 118 runs | 3 of 250, see below. `routing.TestAnyKnownHostThatWasKeptOutRaisesSuspicion` |

### Made strict again

| test | what had slipped |
| --- | --- |
| `blackbox`, the limit on amplification | A read had gained a field, so each request drew a reset of 9 bytes. Now 863 bytes draw 2,543, and a reset does not pass. The junk lacked eleven request types |
| `fetch.TestOffersOfUnknownHashesDoNotHoldTheLine` | The liar never made its offer, since a fetch now begins with a read |
| `fetch.TestFalseSizesDoNotHoldAFetch`, `FuzzReplies` | The false sizes came too late if the liar was read first; a seed was in the old format |
| `fetch.TestALargeBatchDoesNotKeepOutItsOwnBlobs` | It passed with the wait for a busy source removed. Now it fails then |
| `fetch.TestOnlyFetchesThatShareALineAreBulk` | A client that named no blobs would have passed |
| `fetch.TestAQueueMakesAFetchCheaper` | It counts bytes in place of transfers, which is what a line feels. The release draws 1.12 times the item and this code 1.13, so the limit is 1.2, not 1.33 |
| `light`, `catch` and the forked root file | Any error would do; the fork of equal length had been replaced, not added to |
| `repair.TestALastCopyIsRescuedWhileAnEighthIsBeingReplaced` | The pull that it waited for was of another shard, and the seed and 8 MB shard of `TestARescueDoesNotWaitOnDeadSources` were gone |
| `transport.TestManyCallsFillTheDownlinkAndNoMore`, `TestGoodputStaysFlatWhenTheUplinkIsTheLimit` | 200 Mbit/s, and 10% unread at 10 Mbit/s, hold again in 25 of 25 runs |
| `transport.TestAReplyThatGoesAheadPassesAnOlderOne` | `Response.Ahead` had lost its test |

### Still looser

| test | how | its strict form |
| --- | --- | --- |
| `census.TestAPeerBehindARouterIsNoCopy` | From beside a peer, copies are bounded by the peers' own verdicts | fails 3 of 250. In one, a peer missed two dials from hosts that it never heard from, and took itself for reachable. In two, a peer had no verdict after 5 minutes, and a census counts such a peer |
| `audit.TestAListedSizeBuysNoTime` | An honest holder fails if one part takes it over 13 s, unless the auditor has the item. That is 830 KB at 64 KB/s, or 8 MB at 5 Mbit/s | cannot hold while junk must end in 13 s. The holder's copies then do not count for that auditor, and a census never has the item |
| `bridge.TestABackfillIsNotSentToInventedPeers` | It waits until all have joined, and 10 s more. Its checks of the bridge are the same | fails 5 of 10: items go past a peer that has not joined. Among misrouters the last joined within 16 s, in 16 runs |
| `transport.TestSlowHandlerKeepsItsCallerAndOverloadIsRefused` | The caller has a token | without one a host gets 113 of 256 places, not 65, since unproved calls have an account of their own |
| `routing.TestLiarsCannotTalkAPeerOutOfBeingReachable`, `TestAFewPeersSufficeToFindARouter`, `TestStandingSpreads` | 3, 6 and 4 minutes, for 0.5, 1 and 2 | fail 2 of 20, 7 of 20 and 1 of 20 |
| `light.TestBansForAFalseHistoryProofHoldUnderEveryRootFileWithThatPin` | A newer pin lifts such a ban, as in the release | banned honest peers after one use of a fork's root file |
| `gateway.TestLongBodiesShareBoundedRoom` | Bytes read are counted at 0.4 s, not 1 s | would count refused bodies, which are now read to their end |
| `disk.TestAFileStaysOpenUntilItIsSynced` | 1,100 open files, not 512, and more while they are not synced | not run: closing such a file could lose its error |
| `vm`, `checkRerun` | An output is compared between two reruns | the first run no longer keeps it |
| `fetch.TestADripIsTakenOverWholeAndASlowLineInPart` | Removed. The planner's tests have drippers, but none asserts that a slow line keeps a part | restored, in `fetch/plan` |
| every test on `peertest` | Peers keep no mirrors there, though by default they do | see below |

With mirrors on, 7 of `repair`'s 44 tests fail. Four count mirrors as needless copies. Given four minutes to fill them, three of those pass, and a restart of all
adds 38 mirrored items and no others. One counts mirrors' pulls as repair, and in one the mirrors save the shard that it means to lose. In
`TestAFullRegionSpillsIntoTheNext`, for a minute after the load some items have 6 or 7 copies that count (3 of 3 runs). With mirrors they had 8, in the one run that counted those.

The other changes are as strict, or went with their mechanisms: introductions, the fetcher's line, idle-time pacing, the bridge's throttle and lags, and the brief cache.
`fetch.TestAbandonedFetchesLeaveNothing` still abandons 8,500 of its 10,000. `light`'s `catch` gets `unavailable` for one liar among the silent, which is the documented refusal.

### The cases that the release failed

One simulated run each of the original inputs, at `d5917ae`.

| case | the release | now | test |
| --- | --- | --- | --- |
| a rescue during a backfill | a second copy after 30 min | 5 within 20 s | `repair.TestALastCopyIsRescuedDuringABackfill` |
| a rebuild across a partition | 43 locators lost | none | `repair.TestARebuildOfLocatorsOutlastsFaults` |
| one seed, three runs of whole peers | three byte counts | **still three**: 12.7, 13.1 and 13.4 MB, for the same 341 items | only the planners repeat (`sim.TestASeedFixesTheRun`), and a workload on the overlaid runtime (`workloads.TestASeedGivesTheSameRun`) |
| a forwarder | 780 of 800 entries | none, and nothing refused | `routing.TestAForwarderEntersNoTable` |
| a failed fsync | 0 of 16 items | 16 | `store.TestAFailedFsyncLosesNothingConfirmed` |
| an unread reply | 16 MiB | 1.2 MB | `transport.TestASlowReaderHoldsItsReplyBack` |
| `aimed/stallers-24` | a fifth refused | 0 of 40 | `workloads.TestSimulate` |
| `aimed/surround-deny-150-locator` | 40 of 100 `not_found` | 0 | by `-workload` only; `crowd/deny-locator` is always run |
| `aimed/surround-forget-200-bundle` | 31 of 50 refused | 0 | by `-workload` only |
| `aimed/last-copy-among-misroute` | one copy after 2 min | 5 after 8 s | by `-workload` only |
| `aimed/hot-last-copy` | 224 of 1,200 refused in one run of four | 0, with a p99 of 813 ms | by `-workload` only |

## The tests that changed with warrants and dialers

A reader who had written none of them read each hunk that takes a line out of a test, from `c1140fe` to `97d5068`. Hunks that only add were not read,
nor were the nine experiments that became commands.

| test | verdict |
| --- | --- |
| `sim.TestEveryScarceShardIsRescuedInTime` | Loosened by up to 10 s. The old limit held in 8 of 8 runs, and is back |
| `sim.TestAnItemThatOnlySurplusHasIsHandedOnDuringABackfill` | Removed, and its heirs all had a death. A port passed 8 of 8, and is back. An item that a bridge wrote still waits 3 minutes unless a peer dies |
| `bridge`, the two tests in which no peer passes a spot check | They asserted the fault. Their heirs are stricter |
| `fetch.TestALiarWithAnHonestPeersIDDoesNotGetItBanned` | A little looser: after a restart the honest peer counts as banned until it has been read from |
| `fetch.TestNewKeysBuyALiarFewLies` | Unchanged, but it shows less. It checks only `Banned`, and an appeal now gives each new key one lie |
| `wire.TestBatchNamesItsFirstBlobsAndSendsTheRest` | Looser, with the format: blobs past the first 4,096 are sent for each part that has them |
| `host.TestTheCollectorFollowsTheHeap` | It follows a larger allowance for a busy process. `flood` holds peers to 60 MB |
| `routing.TestSizeFromSomeSlices` | Removed with the argument that it tested |
| `routing.TestStandingSpreads`, `sim.TestTricklersDoNotHoldUpASlowLastHolder`, `BenchmarkHeavyCallers` | Stricter |
| the dashboard's "the count holds up when replaced peers return" | New, but marked as to do, so it cannot fail |

The others follow a changed signature or format, and are as strict.

These limits left [the guarantees](../docs/guarantees.md). The verdicts are from the docs and the tests' names, unless they name a drill.

| limit | is it gone? |
| --- | --- |
| A bridge counts peers that failed a spot check | Yes for a lone bridge (`signers`). Of a partner's five signers it checks one or two, and uses no dialers. It still counts a crowd when nobody else takes an item |
| A peer can claim to be reachable | Narrowed, and moved to "Only audited copies count". `signers` does not show the gain: its routers filter by port, which a spot check already found |
| Scarcity is judged by counts | Yes (`rescue`). A new limit, for overloaded peers, took its place |
| A crowd that outnumbers a small network | Rarer, not gone. It moved to "A crowd is never all 8" |
| Three slow readers fill a holder's memory | Yes, by its test. In `flood` paused readers kept nobody out, but its blocks are small. A flooded holder still says "busy" |
| Eight liars keep a holder's pointers out; a borrowed address; a ban's pin | Narrowed, and still listed |
| Bans past 8,192 are forgotten | Yes, by its test |

## The transport against the RFCs, and the decoders

The peer's side of `transport` was read at `fa7f221`, with the asking and padding of the caller's.

| rule | by reading |
| --- | --- |
| RFC 9000, 8: three times the bytes, until an address is proved | Holds. Every answer to an unproved ask is charged or is shorter than the ask: retry, busy, working, hello and pieces. No answer draws another, so two peers cannot be set on each other |
| RFC 9000, 8.1.4: replay of tokens | Holds as documented. Pushing a host's debt out of memory costs more bytes than it buys |
| Warrants | One is not bound to a pusher, so its carrier can tell every holder of the block. Each sends one allowance at most, and only to the signer's host |
| RFC 9000, 21.5: requests that others can aim | **Not kept.** A client pads its ask to an address that it has only from a hint, and that has never answered. An entry of about 19 bytes can send tens of KB to a third party |
| RFC 8085, 3.1.10: a circuit breaker | None at the time: see [the measurement](outside-check.md#one-bottleneck-for-all). There is [one now](one-bottleneck.md) |
| RFC 8085, 3.5: keep-alives 15 s apart | The transport has none, but a peer pings its neighbours every 10 s |

To find decoders with no fuzzer, every target's seeds were run under coverage, and the functions that read bytes and were never reached were listed. Seven targets were added: blobs' frames, named parts,
votes, root files in any encoding, logs, ranges, and two options. Each ran for 4 minutes, or 0.9 to 2.4 million inputs, with no finding. Two more followed for new code, and ran 2 minutes:
the file `measured`, and the indexer. The indexer gives a count past 4,096 parts for a locator that was never verified; it gets only verified ones, so the target does not bound that.

Still without one: a handover as a whole, whose offer and receipts have theirs; the `rebuild` file and a bridge's and a node's lists, which go through the standard library's parsers; the kernel's control messages; the lab's own files and pipes; and UPnP's XML. A library reads that, and a fuzzed answer would name addresses to call.

## The tests that changed in the last round

A reader who wrote none of them read every hunk that takes a line out of a test or a workload, from `fa7f221` on. Tests that moved between files were compared by a script.

| test | change | verdict |
| --- | --- | --- |
| the planted `no-ban` (36e8422) | it switches off two calls where there was one | As strict: a ban now has two parts, and the report must still name a dropped peer that was asked |
| `e2e.TestTheOperatorsPage` (97d5068) | it waits for "stale.*checkpoint", not "stale" | Stricter: fewer outputs match, in the same 2 minutes |
| the `flood` drill | a third of the readers must last; 1.4 s of grace | Both follow the docs. But it would have passed with every request in the flood refused. **Half must now be answered** |
| `fetch.TestALiarWithAnHonestPeersIDDoesNotGetItBanned` | a restarted client reads from the honest peer before the check | As strict where it matters: the read must succeed, from the only holder. The appeal costs about 1 s |
| `wire.TestBatchNamesItsFirstBlobsAndSendsTheRest` | 6 blobs for 3 | Exact, and follows the format. It is no fault test |
| `fetch.TestNewKeysBuyALiarFewLies` | none | It no longer showed its name: an appeal clears each new key. [reading.md](../docs/protocol/reading.md#what-counts-as-a-lie) now says so, and `TestANewKeyAtALiarsAddressIsAskedOnlyWhenOthersFail` holds that bound. **The old one, of 11 lies in three days, is gone** |
| `bridge`'s model of a run | a crowd may count once every honest peer has signed | As strict in the old tests, where over 5 honest hosts have room |
| `pointer.TestLiarsNeitherPushAPointerOutNorKeepOneOut` | it bounds a host's pointers, and no longer wants the newest refused | Follows the drawing of lots |
| the tests on `peertest` | mirrors are on; counts leave mirrored items out, and kills take mirrors too | Stricter. Nothing bounds what mirrors copy after a partition, but for one test |
| `fetch.TestASwampedNetworkIsAskedLittleAndRefusedEarly` | fewer peers may be asked; recovery is tried after 1 s, not at once | Stricter, and **looser by 1 s** |
| `transport.TestRequestsThatWaitedInTheSocketAreShed` | 8 to 16 served, for 16 to 99 | Follows a shorter queue, in a narrower range |
| `fetch.TestDemandForNothingSetsOffNoChainOfSearches` | a new request starts the searches | Stricter: some must start |
| the dashboard's "the count holds up when replaced peers return" | no longer marked as to do | Stricter |
| `sim.TestUpkeep`, `fetch.TestAClientRejoinsThroughAnEntryWhoseAddressWasBorrowed` | a violation fails it; a wait of 10 minutes is gone | Stricter |
| `repair.TestARestartOfEveryPeerCopiesNothing` | new mirrors, up to an eighth of them, are allowed | As strict for durable copies, and it had no mirrors before. But a restart does copy something by default |
| `sim.TestTricklersDoNotHoldUpASlowLastHolder` | 16 seeds for 4; in the model, a stopped pull frees its sender's line | The transport does that too, and the limit is the same. Its author saw 6 of 160 seeds still miss it |
| `fetch.TestOnlyFetchesThatShareALineAreBulk` | it waits 1 s after the first fetch | As strict: each later read must still name blobs |
| `placement.TestChooseSkipsTheUnfitAndSharedHosts` | removed | It went with a function that nothing called |
| `blackbox`, *liars*, changed by this reader | a banned address may get one ping, in a run of 2 s; it was no datagram, in 1 s | **Looser**, as the product now is: since 608f02f a bootstrap address has its appeal at once. Seed 132627254 failed the old form. A second reader accepted it: the ban is on the key, and the ping carries no read. A second ping, or any other datagram, still fails |

## The tests that changed after that

Another reader who wrote none of them read every hunk that takes a line out of a test, a workload or CI, from `635c40c` on, and the earlier ones in `bridge` and `admit`.
Those that only follow a new name or signature are not listed.

| test | change | verdict |
| --- | --- | --- |
| `bridge.TestALyingPartnerOnlyDelays` (d5aad14, c1f1f40) | the liar answers "busy" first, and calls back | As strict. Its lies still arrive: it fails with the builder's spot checks removed, and with a quorum of 3 |
| `admit.TestABatchIsServedOnlyAFewTimesAndOnlyForItsTicket`, `FuzzMessages` (689286e) | a collection names entries by a bitmap | As strict. The fuzzer's sender has no batch open, so it does not reach the bitmap; by reading, that is bounded by the batch |
| `host.TestTheCollectorFollowsTheHeap` (11cbaaf) | less garbage for a large heap | Stricter. It is no fault test |
| `archive.BenchmarkMethods` (241e449) | removed | It asserted nothing |
| the tests of `routing` (da89337) | moved to three packages | Compared line by line: only names differ |
| `upgrade` (717d701) | 200 peers for 16, and new keys | Stricter |
| `bridge.TestAWrongBundleStopsItsBuilderWhoeverOwnsIt` (a28ee8e) | a wrong tape may take a minute | The old case keeps its 10 s. The tape is a new one |
| `fetch.TestAbandonedFetchesLeaveNothing` (eb1145c) | it ignores a peer's idle workers | **A little looser**: it passes with their limit of two removed. They are reused, so they cannot grow with the fetches, and one that is stuck in a request still fails it |
| `sim.TestRecruitsThatCopyNothingDoNotHoldUpARescue` (2f63fa2) | 16 seeds for 4 | Stricter |
| the models of `repair/sim` and `fetch/plan` (1dd58ee, f0079bd) | they give the planners their new inputs | As strict: each new behaviour of the model is off in the old tests, or is the product's own code |
| `plan.TestGuidesCannotStrikeASilentPeerThatHasAnsweredBefore` (727dae4) | it wants a token from the silent peers, where a fresh table was enough | **Looser**, as the product is: a peer that the client never called can be struck again. The strict form refused unknown hashes as `unavailable` among liars |
| `reach.TestAnyKnownHostThatWasKeptOutRaisesSuspicion` (e576425) | a result has lost a field | As strict |

The reader also changed the outside check, and nobody has reviewed that. `locators` twice gained steps [to satisfy a guard](outside-check.md#five-more-drills), and a busy archive is asked again for a reference. No verdict or limit changed.
