# The rescues that are still late

## Heavy shards: the test's limit was wrong

`TestEveryScarceShardIsRescuedInTime/heavy_shards` failed on 7 seeds of 120. Its limit gave the lines time only for shards with one copy.
In the two that were traced, three slow survivors were left with 32 shards of 4 MB between them.

| seed | their lines need, to send each once | old limit | five copies of all |
| --- | --- | --- | --- |
| 25 | 26 s | 48 s | 62 s |
| 39 | 28 s | 51 s | 58 s |
| 41 | 61 s | 71 s | 79 s |
| 100 | 54 s | 64 s | 78 s |

Deaths take 5 to 15 s to show, so the last two leave next to no time for anything else. The first two lose time to shards that are sent twice.
Ranking every repeated sending behind all first ones gained 3 s on some seeds and lost 2 on others, and was not kept.

The test keeps its limit where the lines need 15 s or less. Otherwise it allows the 45 s and the lines' time, as the guarantee does, and each last copy must have become three by the old limit.
To ask for five of those by the old limit failed on seed 105, with four: a shard then ranks behind those with two or three.

## On real processes

Both drills were traced once, on 4 cores of a busy machine.

- **`largest`:** the last holder sent the block of 12 MB to ten pullers at once. Its line forgot the code that a reply had only named, as soon as another shard's pull was booked.
- **`crush`:** two survivors at 4 Mbit/s had 16 shards of about 1.2 MB. Recruits that were refused listed the shard again each time, and their audits of the flooded holders ran late. Those holders then counted for nothing,
  so empty recruits passed for whole copies. One sync of 1.2 MB took 22 s, and the slowest shard 67 s. No fix was tried.

## `crush`, traced again

On seed 627847398, on 6 cores of a machine at a load of 100 to 300, the slowest shard took 77 s. In their first 25 s two flooded holders sent about 3 MB of rescues, where their lines carry 25. The code showed two causes:

- Only a pull's own reply went ahead of the flood. Its listing and its code did so only while that reply was booked, and then waited among the greedy hosts.
- Audits piled up behind the flood, and counted as a queue for pulls that would have passed them.

Both are mended: `TestALastCopysListingAndCodeGoAheadOfClients` in `internal/replica/holdings` shows the first, and the second has no test. **The drill is still late.** The next run left 11 last copies, where the first had 5 with their locators, and took 79 s.
A sync of 100 KB from the flooded holder still took 6 to 12 s, and 79 of 81 audits of it were late. Either the starved processors or the class of the requests may be the cause: a rescue asks as ordinary repair. Raising that was not tried.
`largest` was not run again.

## A slow line went to a liar

`TestASlowLastHolderSendsEachItemOnce` failed on seed 64 alone of 160. A sound puller that was refused had the line kept for it until a second after it drained, but asks a slow holder only every 10 s.
So a liar that was already pulling got the next batch too, which cost 41 s. The line is now kept for a quarter of the wait. Seeds 1 to 80 pass, and the test has 64. The mean time to spare is 35 s, as before.

## Items that the simulated days lose

About the first 250 days from seed 30001 were run again, and five shards lost items, on seeds 30003, 30186, 30216 and 30249. Each had been left on one holder at 100 kbit/s, whose line needed 108 to 408 s.
On seed 30249 that holder died after 125 s, with 122 s of sending to do, which no repair could meet.
In the other four, the items had been out of reach before their last disk went. The likely cause is that the slow holder had sent them only to a liar. That was not confirmed, and nothing was changed.

`TestDays` now logs each loss. A seed's day changes with any decision, and of the nine that were known (those four, 1984, 1948, 1941, 1791 and 1905) only 1905 still lost any.
Its last holder, at 100 kbit/s, lived for 89 s with 122 s of that shard to send. It began 13 s after the deaths and sent to one honest peer without a pause, so no repair could have met that. No new days were run.

Later changes gave 1905 another day, which loses nothing. `TestDaysThatOnceLostItems` now runs it and the other four of its set, and fails on any loss. That guards those five days as they are, and does not show that the old losses are cured:
a holder that dies before its line could have sent a shard still loses it.

## With 16 shard bits

`blackbox rescue -public -seed 917725920 -work /dev/shm` was run once more, with a log of every sync. Its slowest shard took 46.9 s, where it had taken over 120. A seed does not fix the keys, and this run had half as many scarce shards.

The 60 peers shared 4 cores, which were never idle. The deaths showed after 8 s, and no shard that was read was stuck. But a sync of 57 items took 7 to 11 s, and three syncs in five of scarce shards were refused.
Recruits also spent syncs on each other's few items of the backfill, since those pass for whole by the median. Nothing was changed, since runs on such cores differ by more than a change would gain.
