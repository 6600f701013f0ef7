# The simulated days' check forgot the room for code

**Found by** the full test run: on day 4, a shard "had 6 copies for too long".

**Cause.** The check was wrong, and changes to the planner had drawn the day afresh. A partition had left eight honest hosts on one side, and six had the shard of 1,362,400 bytes. The other two had 1,593,536 and 1,420,684 bytes to give.
A peer takes a shard only if a quarter more fits too, for its contracts' code, as it did before these changes. The check excuses a side on which every host with room has a copy, and reckoned that room without the quarter.

**Fix.** The check reckons it as peers do, for a shard that a host does not own yet. So it now excuses a host on a cut-off side whose room lies between the shard's size and a quarter more, and a full host that could only hand a shard over to such a one. Its seeds, limits and times are unchanged.
Having a peer take such a shard was the other choice. Real shards do have code, so the copy might never be whole.

A second model checked the change, and narrowed it to the bytes that a host lacks, since a mirror has some already.
