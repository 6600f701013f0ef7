# One liar talked a starting peer out of being reachable

**Found by** `TestLiarsCannotTalkAPeerOutOfBeingReachable`, which failed 2 of 150 runs. The rules concerned are those of `ba63e99`, whose own rate was not measured.

**Causes**, from a trace of each round in the test's first three minutes:

1. A liar names 8 invented peers in every reply. They filled the pool of relays, so five rounds could go by with no honest relay asked. They also made strangers seem plentiful.
2. A rest was to make strangers of everyone, and lasted a fixed 132 s. Peers that were still at their own checks called during it, and were no strangers at its end.
3. Every member pings the bootstrap entries that are not in its table. So a resting bootstrap peer never got a stranger.
4. After a rest, one dial was tried. If that was the liar's, the next round used up the other strangers as relays.

**Fix.** Once more relays that it has only heard of have been silent than ones it knows, a peer asks those that it knows first. A rest goes on until half of the latest relays are strangers, for 260 s at most.
A resting peer answers pings with "unreachable", and members leave such an address alone for 260 s. The first round after a rest tries up to four strangers, and makes none a relay if a called host will do.

| each row adds to the one before | failures with 5 peers |
| --- | --- |
| before | 10 of 1,000 |
| known peers first, and four dials after a rest | 48 of 496: the invented names still made it ask every stranger at once |
| invented names left out of the pool | 7 of 513 |
| rest until most relays are strangers | 4 of 681 |
| until half are, and none made a relay | 16 of 2,903 |
| "unreachable" while resting | 29 of 3,211 |
| members leave that address alone | 3 of 1,329 |
| a rest lasts at least 131 s | 0 of 1,629 |

With 10 peers, 3 of 683 failed before, and 1 of 971 with all but the last row.

**What failed.** Keeping each relay's latest names apart, and distrusting a relay once one of them was silent: 104 of 1,962. The liar had replaced its names before the call timed out.

**Late calls still made a rest too long,** past the test's three minutes. A log of the calls to resting peers showed two kinds: relays offered one as a dialer for 65 s, and members' lookups asked it as a bootstrap peer.

| with 5 peers, in the test's first three minutes | failures | calls after the 30th second, for each 100 rests |
| --- | --- | --- |
| before | 1 of 3,078 | 14 |
| a caller is offered as a dialer for 32 s | 6 of 5,548 | 26 |
| and lookups leave an unreachable peer alone too | 1 of 4,671 | 5 |

The middle row removed its kind of call, but the other kind hid that. The last failure was not traced.

## The failures that are left

With each round logged, 2 of 4,651 runs with 5 peers failed. In both, two peers rested at once, and the liar alone explained every miss after the rest.

- The liar was the only host that had been called lately, so it was the first round's only relay. The honest relay of the later rounds had been resting too, and named no stranger.
- An honest relay named only the liar as a stranger. The next rounds used the other strangers up as relays.

A peer rests again only if no stranger has missed, so it called itself unreachable. To rest again whenever one liar explains the misses would make the verdict right, but five minutes late, which the test also refuses.
I tried having a rested peer name its earlier relays as dialers itself. That failed 1 of 6,643 runs, against 0 of 6,509 without it, so it is not kept.
Since [strangers that decline are asked again](hidden-peer-stays-unchecked.md#one-run-in-400-still-failed), 0 of 6,617 runs failed. That is within chance of the above, and mends neither cause.
