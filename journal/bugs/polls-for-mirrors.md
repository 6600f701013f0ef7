# A growing mirror was polled by peers that had no use for it

**Found by** a developer (a model), when `TestNothingIsAskedWhileNothingChanges` failed once.

**How it showed.** The failure did not come back in 480 runs, so its cause is inferred from the nearest miss: a poll about a second before the test's idle time began.

**Cause.** The first mirrors are filled 90 s after the start, and the idle time begins at about 108 s. In 1 run of 200, a peer fills its eleven one at a time, which takes 7 s.
Each moved its status. Every peer that followed it as an owner of other shards then asked for its summary, up to a round of pings later.

**Fix.** Mirrors have a counter of their own in the status. Only a partner that is short of holders, or that waits for the mirrors which were offered, asks when that one moves.

**Test.** `TestAGrowingMirrorIsPolledOnlyByThoseWhoWaitForIt`.

**What is left.** A test that waits in `awaitMirrors` also failed once, and not again in 260 runs of that wait. Its cause is not known. Two things name a mirror late:

- A choice changed 33 s after the last change of a hint. That mirror was filled with 35 s to spare.
- In about 1 run of 12, a peer's measured uplink doubles or halves after the third minute. Once that took two choices away and gave them back, to a peer that had both mirrors.
