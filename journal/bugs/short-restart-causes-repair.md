# On a growing chain, a restart of under 45 s caused repair

**Found by** a tester, which is a model, on real processes. Twenty peers were restarted three at a time, for 36 s each. Sixteen old blocks gained 1 to 6 copies, in 5 runs of 6.

**Causes.** The tester guessed the first, and I took it for the only one. Mending it alone left the test failing on the same seeds.

| cause | fix |
| --- | --- |
| A bridge gave an absent owner's new block to the next peer, which took the shard before it knew of any holder, and copied the rest | Unless it is nudged, it waits 45 s, and owns the shard only while its walk gives it a place |
| A peer that has just started is hidden for a moment, and lost its place at once | An owner that is hidden, or misses polls, is awaited as a silent one is |
| A growing chain has owners polled, so one missed polls before it missed pings. It was then taken never to have had the shard | That is judged only from a summary that is believed |
| Audits of a peer that had just died counted as too slow | Timeouts from just before a silence are taken back. One seed still failed 2 runs of 70, since two could come before the silence did. So they cost no place while a poll is missed too |

**Cost.** An owner that stops giving summaries, or becomes unreachable, keeps its place for up to 55 s, unless that leaves the shard scarce. A newcomer that no holder nudges starts up to 45 s later.

**Test.** `TestShortRestartsOnAGrowingChainCopyNoOldBlock` fails on two of its three seeds without the fix. The script is `operating/short_restart_causes_repair.py`. It went on failing now and then, for [three more causes](restarted-peer-takes-new-blocks-for-a-backfill.md).
