# An honest partner stayed "failing" for a whole overload

Found by `TestAnOverloadIsTakenForNoDeathOrPartition`, which failed in CI.

**Cause.** A peer learns of an overload from late answers, and those take 10 to 25 s to come. Two audits could time out before that, which marks a partner as failing.
From then on timeouts were not counted, but neither could an audit pass, so the mark stayed until the overload ended.

**Fix.** When an audit is set aside for an overload, every run of timeouts that began in the last 2 minutes is taken back. A lie or any other failure stands.
A liar gains only if most of its auditor's peers answer late within 2 minutes of its first stall.

| | runs with a partner marked as failing |
| --- | --- |
| before | 12 of 96 |
| taking back only the strikes of the partner that was audited | 5 of 224. In the three that I traced, that partner was never audited again |
| taking back every partner's | 0 of 128 |

**Tests.** That one, unchanged, and `TestOnlyTimeoutsAtAnOverloadsStartAreTakenBack`.

**The test's own fault.** In one run of these 448, the test's last step found a locator with no copy after 45 s. Killing all but one holder of a bundle can kill every holder of another shard: in two runs that was so for one choice of survivor in 11.
The test now spares a holder for which it is not. With the unsafe survivor chosen on purpose, 4 runs of 4 ended with that same message, for one locator whose holders had all been killed. So the test did it, and repair lost nothing.
