# Last copies stayed alone for minutes after full disks had room again

**Found by** `rescue_outlasts_full_disks.py`, [beside spinning processes](../earlier-scripts-on-copies.md). In a backfill, 20 blocks stayed on one host for 288 s after the others had room. It showed in 2 runs of 4.

**Cause.** The holder knew that the loss was grave, but warned an owner only once, and only for five minutes after the loss. Its warnings had gone to peers with no room, which then forgot the shard.
When room came, the bridge's writes made them owners before the holder's next nudge. So they were due only a nudge for a place, which waits over six minutes in a backfill on full cores, or a backoff of five. None of them saw a loss itself.

**Fix.** A grave loss stays news, and a recruit that becomes an owner is warned again at once.

To warn every owner that lacks items, for as long as the loss is grave, gave five copies within 31 s in two runs, though one still had only five after 304 s. It repeats nudges in a load, and keeps the backoff.

**Test.** `TestANewOwnerIsWarnedOfLastCopiesAtOnce`, in `internal/replica/repair/planner`.
