# Keepers that had restarted knew no far holder for minutes

**Found by** reading the protocol. It was a known limit, and a simulated test showed it.

**How it showed.** Keepers write nothing to disk, and a holder renews its pointers every 5 to 40 minutes. If all of a shard's keepers restarted, its only holder could stay hidden that long.

**Cause.** A holder could not tell that a keeper had forgotten it, and its renewals came in a bunch.

**Fix.** A keeper's reply says when an announcement is new to it. Each such reply to a renewal brings four other renewals forward, so news of a mass restart spreads at the holder's full rate.
The first renewal comes at a random time, so that one soon follows any restart. Earlier keepers send an empty reply, and earlier holders ignore the new byte.

Keeping pointers on disk lost: it needs a format and a write for each announcement, and does not cover a keeper with a new disk.
The first form hastened keepers that had just been told again, and with 8,000 of them was hardly faster than before.

**Cost.** Half a renewal more for each keeper, once. A lying keeper can cause four more calls for each that it gets.
With 16 to 32 keepers, all knew the holder again within a minute. A holder with tens of thousands tells 32 a second, so the first of a shard's 13 can still take minutes.

**Tests.** `TestPointersAreSoonBackAfterTheirKeepersRestart` and `TestThousandsOfKeepersThatRestartAreToldAtFullSpeed`, in `internal/overlay/pointer`.
