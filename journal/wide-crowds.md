# A crowd that outnumbers a small network

**Decision.** Up to 160 peers, each ball round a point is compared with the rest of the key space, besides each shell with the network's size.
[The protocol](../docs/protocol/repair.md#sybil-clusters) has the rule.

## The problem

A loose crowd swells the estimate of a small network's size. The radius shrinks, the crowd spreads over several shells, and none is dense. But the rest of the space is then too empty for that size.

Points of 1,000 at which the crowd had 5 or more of the 8 places (`TestASybilClusterThatOutnumbersASmallNetworkGetsNoMajority`):

| honest peers | crowd | in a third of the space: before | after | in a quarter: before | after |
| --- | --- | --- | --- | --- | --- |
| 16 | 32 | 349 | 9 | 0 | 0 |
| 24 | 32 | 380 | 10 | 154 | 4 |
| 24 | 48 | 579 | 2 | 53 | 1 |
| 48 | 56 | 703 | 3 | 312 | 2 |
| 48 | 96 | 661 | 2 | 100 | 0 |

False alarms among 24 and 48 peers rose from 4 and 10 in 10,000 points to 9 and 16. Larger networks are judged as before.

## What failed

- **One threshold for all sizes** raised false alarms among 200 peers from 26 to 62 in 10,000. Each identity gives chance another ball, so the threshold now grows with their number.
- **Judging the nearest 40,** as a holder did, missed a crowd of 56 at 83 points of 1,000: the empty part of the space was out of sight. A holder in a small network now looks at everyone.
- **A tight crowd round another key** made every ball that held it lopsided, and so condemned all that lay nearer. The planners' simulation caught that: a survivor could not retire. Capping each shell's weight
  left it at one point in 10, and passing over hollow balls at one in 30.

## What cannot be found out

Identities that are spread over the whole space are drawn just as honest ones are, so no test of IDs can find them. They get their share of the places, and that is no crowd round a key.
Between the two the evidence fades. Chance puts 32 of 40 peers in one half of the space once in 5,000 times, so 24 beside 16 honest peers, spread over a half, were missed at about one point in 5 (measured before the last two changes above).
A missed crowd takes no copy from an honest peer within the radius, and hides none.

Chance makes a crowd at one point in 400. A crowd of 20 that is spread over the radius is always found among 160 peers or more, and is missed one time in 20 among 48.
