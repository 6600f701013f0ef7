# A last holder that came back missed the 45 s

**Found by** a tester, which was a model, on real processes: five copies took 46 s after a restart of every peer. Another model found the other forms by reading.

## After a pause: fixed

A last holder that woke in a backfill left its item to the bridge. A plan that comes over 45 s late now counts as a return, as a restart does, at the same cost in copying.
A partition, or a sleep that stops the clock, is not noticed that way.

`TestAPausedLastHolderIsCopiedFromInTime` failed on 11 seeds of 32, though on none of the first 4, and passes on all.
It also came out that the simulation's clock ran backwards when a bridge wrote only what a peer had.

## After a restart: fixed at the second try

**Cause.** A restarted peer neither nudges nor pulls for 45 s, so that a restart of many copies nothing.

**Tried.** From 27 s on, it nudged new holders for a last copy, nudged owners that lacked something, and completed its own shards. Nudges alone were not enough: a holder that is back with fewer items must pull first.
The tester's case then took 29 s, and both tests below passed on 32 seeds.

**Why that was undone.** `TestDaysThatOnceLostItems` failed on seeds 1941 and 1984, each with a shard at 7 copies for too long. Whether the change caused that, or only redrew the days, was not traced.

**Fixed** in the same way, for last copies alone. Those days [are redrawn by any change](../repair-by-change.md#days-that-lose-items). The tests are `TestALastCopyIsRescuedInTimeAfterARestartOfEveryPeer` and `TestARestartedLastHolderIsCopiedFromInTime`.

## Busy in a backfill: fixed

It waited until the backfill ends: nearly 8 minutes in `TestABusyLastHolderIsCopiedFromInTime`. A return now costs [one sync with each holder](../repair-by-change.md#a-load), which a busy load can afford.
