# A restarted peer audits its partners one at a time (open)

**Found by** repeats. `TestMirrorsFollowTheTipAndOutlastARestart` failed 2 runs of about 290: two minutes after a restart, a copy was not yet a mirror again. The peer had pulled nothing, and in the run that was logged it still had the copy.

**Cause.** After a start, any copy may have been counted, so it becomes a mirror only when all its shard's owners have passed an audit. A peer runs as many audits at once as its measured downlink allows. Where items have 2 KB, that measured 7 to 22 KB a second, so they ran singly, at about 3 s each. In the failure that was logged, 39 of 47 partners had been audited after 120 s.

The test restarts a mirror of the shard that has most. That is nearly always one whose owners come early, and it is back in 33 to 91 s. Now and then it is a shard whose owners come last.

It is older than the changes for speed. At 7ad26e85 the same peer had 2 of its 9 mirrors back after two minutes, and now it has 2 or 3.

**Wrong guess.** That the peer had no verdict on its address, and rested. A panic in the logging made two runs look like that.

**Not tried.** Two audits at once while no sync runs, as before the downlink is measured at all. That changes repair's pace on thin lines, so it needs their tests and a run on many machines.

**Test.** `TestEveryMirrorIsBackTwoMinutesAfterARestart`, with the tag `open`.
