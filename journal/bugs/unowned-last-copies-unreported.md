# A last copy that nobody owned was not reported

**Found by** a model, by reading. Both forms were shown by Go tests, and not on real processes.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| a full or faulty peer's health left out a last copy | it counted copies only of shards that the peer owns | surplus with under five audited copies counts too | `TestALastCopyIsReportedThoughItsHolderDoesNotOwnIt` |
| `status` counted 7 copies of a shard whose newest blocks had one | with no owner, the median part passed for whole | only the fullest parts do | `TestStalePartsHideNoLastCopyWhereNobodyOwnsAShard` |

**Cost.** One liar that passes its audit can make a shard with no owner look scarce. Which blocks are stored still goes by the median, so it can hide no more than before.
