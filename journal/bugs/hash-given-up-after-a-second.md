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

**Left.** A tester (a model) found that 20 unknown hashes then held all 16 places of a batch to its end, and failed its other entries. So a search that begins beside eight others keeps the two fifths:
`TestUnknownHashesLeaveABatchHalfOfItsPlaces`. A batch that frees the place of an entry which only waits would be the better cure.
Searches for pages and tiles keep the short wait, since a read of state needs time for its other ways.
