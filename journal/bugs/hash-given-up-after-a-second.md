# A hash was given up after a second, whatever the timeout

**Found by** a tester, which was a model. The only holder of some locators had a round trip of 1.15 s, or lost a fifth of its packets, among newcomers with no room. Up to 77 of 77 hashes were refused, with `--timeout 30s`.

**Cause.** Once most peers had denied an item, 1 s of silence counted as a denial too, even from a peer that a keeper had pointed to.

**Fix.** While any peer of the region, or one that is pointed to, is silent, a client's search for a hash goes on until 0.1 s before its deadline. The refusal still names its cause.
Block 0 has no locator, and was recognised from block 1 after the search. Block 1 is now read beside the search's last 2 s.

**What failed.** The first fix waited for two fifths of the timeout, so that a mistyped hash would be refused early. That still gave up a holder that came back after 4 s of 10.
An unreleased change shortened the wait for silent peers after one late answer. It is left out: a hash no longer goes by that wait, and a page's slow holder would only get less time.

**Tests.** `TestAPatientSearchWaitsForASlowHolder` in `internal/overlay/fetch/plan`. `TestAHashWaitsForItsOnlyHolder` and `TestAHashIsFoundThoughItsOnlyHolderIsAwayForMostOfTheTime` in `internal/overlay/fetch`.
`TestBlockZeroIsFoundByHashThoughItsSearchTakesAllTheTime` in `internal/client/light`. A test in `internal/peer` had asked for a refusal within 4 s of 8 beside dead peers, and now asks for one before the deadline.

**Cost.** Where a listed peer near the key is dead, an unknown hash takes its whole timeout, and not about 1.5 s. Block 0 by hash takes 2 s less than that.

**Later.** A tester (a model) found that 20 unknown hashes then held all 16 places of a batch to its end, and failed its other entries. For a while, a search beside eight others kept the two fifths.
That gave up holders again, and a list with 200 unknown hashes still took 80 s, where the fourth release takes 9.

A search now says when it *lingers*: it would have ended, but for silent peers. A batch then gives its place to the next entry. A list goes on too, and keeps up to 32 MB of later lines, so that their order holds.
That list takes 17 s, which is one timeout more than before.

`TestUnknownHashesLeaveABatchHalfOfItsPlaces` demanded the early end. In its place are `TestUnknownHashesNearADeadPeerFailNoOtherEntry`, `TestUnknownHashesNearADeadPeerDelayAListOnce` and `TestAHashThatIsFoundLateKeepsItsPlace`.

**Left.** A list of very long lines fills those 32 MB, and then waits. A list that is read through gateways does not hear of lingering.
Searches for pages and tiles keep the short wait, since a read of state needs time for its other ways.
