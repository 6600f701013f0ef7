# In a backfill, a rescue was given up after five minutes

**Found by** a reviewer, which was a model, in the simulation. `test/system/cases/backfill/rescue_outlasts_full_disks.py` then showed it on the fourth release's program:
all holders of a shard but one die while the other disks are full. Seven minutes later there is room, and ten blocks stay on one host.

**Cause.** Five minutes after a loss, a shard was left to the bridge again, whole or not.

**Fix.** A loss stands until eight audited hosts and all who have places keep the shard, and have been told of it. The timer is gone.

**What failed.** The script's first form passed on the faulty program. Its one bridge could store nothing and stopped writing, which ended the load. It now starts a new bridge every 15 s.
The reviewer would have had every shard begin unmended. Then all of a fresh network's would be repaired beside its first load, so only a loss does that, as a restart or a regrouping is.

**Tests.** That script, and `TestNothingEndsRepairWhileAShardIsShort`. The script now has 8 copies 137 s after room is made. Five took 91 s, which was not traced.

**Cost.** More repair beside a bridge while a shard is short, and less once it is whole.
