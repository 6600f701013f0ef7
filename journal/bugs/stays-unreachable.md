# A peer that was briefly firewalled stayed `unreachable`

Found by a tester (a model). Among 12 peers it still said so eight minutes after its port was opened.

**Cause.** Once strangers had been kept out, only a stranger's dial counted. A holder in a small network keeps calling everyone, so it had none.

**Fix.** An unreachable peer finds out at once whether hosts that it has called are kept out too. If so, and their dials later arrive, the router has changed, and it is reachable. That costs a few dials.
My first version gave up at any stranger's miss, which liars report at will, and did not try called hosts while strangers were left.

**Not fixed.** Behind a router that filters by address alone, called hosts always get through, so only a stranger can show the change. Keeping quiet toward one host would not make one, since that host's own pings can keep the router's entry alive.

**What failed.** I had an unreachable peer send nothing at all to one host, and take another each 260 s. These are 20 runs each of the open test.

| the router's entry is kept alive by | result |
| --- | --- |
| the peer's packets alone | all 20 noticed the open port, whether or not the others pinged it |
| packets in either direction, as RFC 4787 allows | 19 took themselves for reachable while the port was still closed |

A hidden copy would then count, which is worse than a good one that does not. The muted partner would also take the peer for dead while it hands over its copies.

**Test.** `TestAPeerThatCallsEveryoneNoticesItsOpenedPort`.
`TestAPeerThatCallsEveryoneNoticesTheEndOfAFilterByAddress` shows what is not fixed, and is expected to fail.
