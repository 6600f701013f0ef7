# Callers of a cached block had every fetch refused

**Found by** a tester (a model), on real processes. [The fix of late refusals](late-refusals.md) caused it.

**How it showed.** On one core, 8 to 30 callers traced a cached block over and over. Another address's 12 traces of other blocks were all refused.

**Cause.** Searches waited until the runtime kept up. I had taken any lag to be their own doing, but requests for cached blocks kept it up for good.

**Fix.** 24 searches for each core go in whatever the lag. Only further ones wait.

**Cost.** Beside such callers, a gateway has no more searches than that in hand at once. In one run each, the slowest refusal now takes 7.5 s in an overload, and 7.9 s where no peer answers.
At twice the requests it takes 8.9 s: 37 of 3,028 were late, for 2 before, and one connection was closed with no answer.

**Test.** The first step of `TestASearchWaitsUntilTheProcessorKeepsUp`.
