# Stored blocks were refused after an overload had ended

**Found by** the project's own records: [the overload curve](../overload-curve.md#the-return-to-normal), and a test that had been eased to try again only after 1 s.

**How it showed.** With every peer idle again, a client refused a stored block at once, and asked nobody.

**Cause.** A swamped client begins one search a second. It refused all other fetches on what it had heard up to 2 s before.

**Fix.** Those fetches wait. Each is refused only when a search that began after it was asked for has been turned away, and otherwise gets its own turn.

The first form sent four times as much into an overload that went on. The canaries' word lapses every 2 s, and all who waited then began together. They now stay for one more turn, in which a search renews it.
A client with 100 callers a second sends 57 to 84 datagrams in 10 s of overload, and sent 68 to 77 in five runs before.

| `overload -limits uplinks -uplinks-capacity 300 -step 6s -seed 8107`, one run each | before | now |
| --- | --- | --- |
| traces a second, at the peak and at 12 times | 241, 230 | 237, 225 |
| useful share of the uplinks, at 12 times | 85% | 79% |
| back to normal after | 5 s | 5 s |

So the network as a whole is back to normal no sooner. That figure also waits for the median to fall, and searches that began in the overload run on for seconds.

**Cost.** In an overload, a refusal takes a second or so, and was immediate. A caller that asks again as soon as it is refused causes a search each second.

**Tests.** `TestAStoredBlockIsServedAsSoonAsAnOverloadEnds` and `TestManyCallersShareOneSearchASecondUntilAnOverloadEnds`.
`TestASwampedNetworkIsAskedLittleAndRefusedEarly` had demanded refusals with nobody asked, which is this fault. It now demands a second between searches of three calls at most, and recovery with no pause.
