# A line that many hosts overflowed was not seen to be full

**Found by** `TestManyCallsFillTheDownlinkAndNoMore/5_Mbit`, which failed about once in 1,000 runs.

**How it showed.** With 32 holders on a line of 5 Mbit/s, the pace grew to 2.6 times the line's speed while half of all pieces were lost. One call then heard nothing for 5 s, and failed.

**Cause.** The pace was cut only if most pieces came from hosts that had lost some, so that one bad path slows no other. But a router drops whole trains.
Among many hosts, those that had lost pieces lately had had none come, and so had no weight.

**Fix.** Losses by a third of the hosts, and four at least, are enough too. After the first cut the pace now stays under 1.2 times the line's speed, in all of 357 runs. It passed that in 98% of runs before.

**Cost.** Four lying holders can cut a reader's pace even if they send little. They cannot take it under half of its measured speed.

**Test.** `TestADownlinkIsFullWhenManyHostsLoseWholeTrains`, in `internal/overlay/transport`.

## A lost "done"

These changes moved which packets `TestStandingBacklogDoesNotOverflowTheUplink` loses, and it failed in 3 runs of 19.
Two callers' last packets were lost within 3 s, so the peer still kept their replies, and had no memory for the next. A caller now sends that packet twice after a very long reply.
With other seeds, a finished reply was kept 10 times in 40 runs before, and never after.
