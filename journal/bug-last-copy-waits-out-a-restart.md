# A restarted last holder missed the 45 s

**Found by** a tester, which was a model, on real processes: five copies took 46 s after a restart of every peer.

**Cause.** A restarted peer neither nudged nor pulled for 45 s, so that a restart of many copies nothing.

**Fix.** From 27 s on, which is how long a scarce shard waits for a partition, it nudges new holders for a last copy, and evens out differences with owners. Other shards wait as before.

**Wrong guess.** Nudges alone were not enough. A holder that is back with fewer items than the others must pull first, and only then do they see that it has one more.

**Cost.** Where all of a shard's other holders come back 27 to 45 s after one, it is now copied needlessly.

**Tests.** `TestALastCopyIsRescuedInTimeAfterARestartOfEveryPeer` and `TestARestartedLastHolderIsCopiedFromInTime` failed on 4 seeds of 4.
The second also found that the simulation's clock ran backwards when a bridge wrote only what a peer had.

**After a pause.** A last holder that woke in a backfill left its item to the bridge. The first 4 seeds hid that: `TestAPausedLastHolderIsCopiedFromInTime` failed on 11 of 32, and now passes on all.
A plan that comes over 45 s late counts as a return. A partition, or a sleep that stops the clock, is not noticed that way.

**Left.** A last holder that comes back busy in a backfill waits until that ends: nearly 8 minutes in `TestABusyLastHolderIsCopiedFromInTime`, under the `open` tag.
No fix was tried, since repair among busy peers has [stalled a load](backfill-and-repair.md) before.
