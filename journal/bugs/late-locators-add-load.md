# A late locator started a search of the index, in an overload too

**Found by** `experiments/overload`, within an hour of the change that proves hashes absent.

**Cause.** A client asks the index for a hash once its locator is 1 s late, or refused. In an overload that is most of them, and each refusal then made 16 calls in place of 4.

**Fix.** A client that takes the network for overloaded asks the index only for a locator that has been denied. It also sends no warrants then: that rule was documented, but read a field that was never set.

| share of the peak, one run each | uplinks, at 11 times capacity | one core, at 3 times | at 10 times |
| --- | --- | --- | --- |
| with the bug | 73, 80% | 32, 39% | 0, 8% |
| no search of the index | 92% | | |
| and no warrants | 100% | | |

The fixed code then ran on seeds 9701 to 9703, by [the commands of the first curves](../overload-curve.md). With uplinks as the limit, two runs kept 97 and 98% at 3 times capacity, and 99 and 100% at 11.
On one core, with `-step 3s -cpu-capacity 1600`, three peaked at 1,877, 2,401 and 2,396 traces a second. They kept 100, 100 and 80% at 7 to 8 times that, where the lab was up to 225 ms late.

**Wrong guesses.** I switched off seven recent rules of the search and of caches in turn, to no effect. Counting the calls of refused requests would have shown the cause at once.

**Test.** `TestNoIndexIsSearchedForALocatorThatAnOverloadKeepsBack` in `internal/client/light`.
