# A review of "is it stored?" and of the loss alerts

A tester (a model), who wrote none of it, read [the one answer](one-answer-to-stored.md) and [the alerts on losses](bugs/lost-data-fired-no-alert.md), and tried them on real processes. Copies were counted in the peers' data files. Each case ran once.

## Found

[`tally` called blocks stored whose pages were on no host](bugs/tally-passes-blocks-with-no-pages.md). It is fixed.

## What held

| tried | result |
| --- | --- |
| five peers, with folders of a598475b for two slices in overlapping ranges and for a whole bridge. Then every copy of the locators, pages, epochs or tiles was removed | `tally` exited with 1 after each loss. Reruns exited with 0 with every item on 5 hosts, and `tally` then agreed. New bridges also ended among that release's peers |
| devnets of five honest peers and one `forget`, `deny`, `drip`, `stall`, `junk` or `misroute`; of 10 with two liars; of 25 with five. The honest peers then lost their locators and a file of pages | a whole bridge and two slices ended within 33 s, with every item on 5 honest hosts. `tally` exited with 0 |
| five hosts of three peers, of which one at a time was paused for 2 s; three lost their disks between runs | slices and `tally` ended with 0, with every item on 5 hosts |
| two sound, growing networks of 14 peers for 7 minutes, with deaths, joins and restarts. One began at block 60 | no gauge of losses or scarce shards was above 0 in samples 10 s apart, and `status --check` passed |
| 2,100 blocks, and no bridge: a shard's bundles, 16 tiles and all epochs were removed | `status --check` named each. The peers' gauges had the exact counts after 146 s |
| the same with a bridge that follows from a later block: bundles, locators and pages | its gauges had all three after 56 s |

A first tally of that release's folders said `unproved`, with nothing removed. Its range ended inside a closed epoch, whose item that release did not place. A rerun of the slices mended it.

One false lead: after SIGKILL, a peer's journal brings back parts of a file that was removed, and a script that stops at the first hole counts too few items. With SIGTERM the counts agreed.

## The replaced fault tests

Each of the three asks for more than the test that it replaces, but for the bound on reads: a bridge that must wait reads again. With the product changed:

| change | test that fails |
| --- | --- |
| a bridge ends after one round of offers | `TestABridgeWaitsWhileItsPeersGiveNoCounts`, `TestLiarsThatAnswerByTurnsCostOneMoreReadEach` |
| the pause between rounds does not grow | the first of those |
| receipts of unproved signers count as ever | the second |
| counts are believed with no audit, and no cross-examination | `TestFiveLiarsCountsHideNoLoss` |
| with no audit only | `TestATallyCallsNothingStoredUntilWhatIsLostIsOfferedAgain`. `TestFiveLiarsCountsHideNoLoss` failed on that in a598475b, and now passes, since cross-examination catches its liars too |

The alerts' changes to existing tests were read. They rename a field, reword a summary, add a nil guard, and make two cases harder, by changing the state midway.

## Not tried

- Ethereum; peers that are full, or shed a flood of clients; `sly`, `clog` and `sybil`; anything at scale.
- Prometheus's rules themselves: only the gauges that they read were sampled.
- Whether a steady backfill, or liars that claim one, can keep both witnesses of a loss from looking.
