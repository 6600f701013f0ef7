# Every test of repair runs at the shipped width

**Decision.** The switch that narrowed [regions](region.md#the-tests-width) to 8 hosts in tests is deleted. A test that needs few holders gives its peers full disks, which is how a real network comes to have few.

## Two late rescues

| | cause | change |
| --- | --- | --- |
| tricklers beside a slow last holder: 3 seeds of 64 still had one copy after 7 to 9 minutes | A source that had said "busy" once ranked behind every trickler that was untried *for that shard*, though their speed was known from others. Each then waited a minute for a slot | a source that has shown under half the slowest honest speed ranks last |
| 19 of 24 hosts turn deniers: 2 seeds of 80 were late | A patience doubles after every eight recruits that run out of theirs, since the fault may be the holder's line. So the third wave had 40 s | a peer that claims nothing at all does not count towards that. An honest one claims at once, however long it then waits |

The 16 usual seeds of the first and 21 of the second pass, with the late ones. The first change was the review's guess, in part: refusals alone were not the cause.

## The set-ups

Many tests passed at 16 with nothing to repair: "8 honest copies after 0s". Those that wait for a repair now first assert that an item is short, where they can.

| tests | port |
| --- | --- |
| liars, dead hosts, failed disks and withheld items among 12 to 36 peers | `peertest.WithoutSpares`, with the same faults and limits |
| pretenders | they are the 11 of 30 or 14 of 24 nearest to a block |
| last copies, joint retirements, displaced mirrors | more peers, so that enough are left |
| damage under a running peer | 8 peers, so that any damage costs a copy |
| the small side of a partition | it has just 15 peers, and the bound for a shard is no lower than what the side had of it |
| senders of junk | it waits for every shard, as its check always did |
| repair after a death, in a backfill | it starts 30 s later, when the spare copy has been replaced too |
| the control with eight unanchored copies | deleted. The test with five sixths of liars now asserts that the planners lose shards, which shows as well that a loss can be seen |
| a growing tip | without mirrors. Its shards grow by a fifth between two horizons, so in 2 runs of 9 an unwanted mirror fell behind, and the owners listed it as they should |
| announcements of far holders | checked for each shard and not each peer, since nearly every peer now has some far copy |
