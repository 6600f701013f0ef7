# A check called locators lost while each was on eight disks

**Found by** a tester (a model), on real processes. The peers of half the key space had slow lines, so a backfill put their items on farther hosts. For minutes, 78 to 115 of 256 shards had "lost locators".

**Cause, by reading.** A shard with far fewer locators than the others is taken to have lost some, and only its owners are counted. A stand-in's copy is surplus.

**It is open.** Two fixes passed a test of that cause, and failed on real processes, in one run each. Both are undone, since each could also hide a loss.

| tried | shards called lost | by the old program, just before |
| --- | --- | --- |
| add what five of the eight nearest surplus holders have to the owners' count | 21 | 23 |
| do not judge a shard by its count while five hosts have surplus that no owner matches | 52 | 68 |

So that is at most a part of the cause. The stand-ins may be owners, or the sample's reads of far locators may fail. Neither was looked into. A following bridge's census could raise the same false alarm.

**Test.** `TestLocatorsOnStandInsAreNotLost` is expected to fail. It shows only the cause above.
