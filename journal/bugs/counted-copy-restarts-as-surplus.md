# A counted copy restarted as plain surplus

**Found by** a reviewer, which was a model, by reading. It was not shown on real processes.

**Cause.** Custody is not stored, and began as surplus. So a copy for which a bridge had a receipt could become a mirror at once, which nobody counts.

**Fix.** Whatever a start finds is counted, until eight owners have all of it. That now goes by positions as well as counts.

**Test.** `TestACopyThatAStartFindsMayHaveBeenCounted`.

**Cost.** After a restart, mirrors return only once their shards' owners have been audited.
