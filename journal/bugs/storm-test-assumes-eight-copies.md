# The test of slow first packets took a shard to have 8 copies

**Found by** repeating `TestSlowFirstPacketsSetOffNoStorm`: 1 run of 6 failed, and then 2 of 4.

**Cause.** Ten peers join forty, and the test allowed them 1.5 times a fifth of 8 copies of each item: 921. The wider core keeps 10.6 copies here, so a fair share had grown almost to the limit.
There was no storm. Only newcomers pulled, they kept all that they pulled, and they pulled about as much with no packet delayed.

| | copies before they join | pulled, 4 runs | with no delay, 1 run | old limit | new limit |
| --- | --- | --- | --- | --- | --- |
| `ba63e99` | 3,216 | 665 to 690 | 655 | 921 | 900 |
| with the wider core | 4,079 | 885 to 934 | 889 | 921 | 1,141 |

**Fix.** The share is a fifth of the copies that the disks hold, and the limit is 1.4 times that. That is a little tighter for `ba63e99`, and a higher number of items now.
