# A rescue trickled in a flood

**How it showed.** `TestScarceShardsAreRescuedOverLinesThatClientsFill` failed 3 runs of 88, with four copies at 45 s. Nearly half of its peers die, so most runs wait out a partition until 32 s.
That leaves 13 s, of which the lines need about 4. A log of every sync showed two ways to lose the rest.

| cause | evidence | fix |
| --- | --- | --- |
| A mirror follows two owners, and took the shard to have eight. So it sent a rescue as spare-time work, behind the flood, and each such source cost a recruit 5 s | 62 of the 77 rescues that took over 4 s were from one. With the fix, 3 of 16 | for a minute after it has lost an owner, a mirror serves pulls as for four copies |
| Now and then a recruit's [breaker](../one-bottleneck.md) trips on its own flooded line, and holds it to 100 to 200 kB/s. Just five hosts had been asked, and a place is kept for 10 s | in both runs of over 45 s that were left, all of one recruit's syncs were slow. Later logs had the breaker's rate | the larger side asks six once it has waited. |

Seconds until every item has five copies, in the runs that waited. Each row has the changes above it. The others took 14 to 16 s.

| change | runs | median | worst three | with one recruit's breaker held at 100 kB/s |
| --- | --- | --- | --- | --- |
| none | 9 | 40 | 41, 44, 45 | |
| mirrors | 19 | 38 | 42, 46, 47 | |
| a scarce pull ranks with audits on the puller's line; **not kept** | 28 | 36.5 | 39, 40, 42 | 43, 44, 44, 46, 46, 47 |
| a sixth host | 23 | 38 | 39, 39, 41 | 34, 34, 35, 37, 38, 39 |

The sixth host takes a little of the lines' time, and one slow recruit no longer decides. The gain of the pull's rank is within chance.

**Only with time to spare.** With all three changes on every peer, [the collapse's rig](../the-collapse.md) had up to 18% of requests at their deadline after the heal, for 40 s. A second run had 1%, and one without them 10%, so single runs prove little.
So the pull's rank was taken back, and the other two apply only while a peer's share is ample. As kept, the rig had 1% in one run, and the test passed 24 of 24, whose checks at every third second found 39 s at worst.

**Wrong guesses.** Neither the pause of audits and polls in a suspected partition, nor the window for last copies, nor displacement showed in the slow runs that were read. Recruits began within a second of the wait's end.

**Not built.** A last copy could pass the breaker. But behind one congested line, live holders seem dead, so that is when most would pass it.

**Tests.** That one, `TestByWhichCountAMirrorServesPulls` and `TestHowManyCopiesASilenceCallsFor`.
