# The patrol for lost locators fetched large heads without a limit

**Found by** looping the tests: `TestAPeerOnASmallDeviceDownloadsLittleMoreThanItKeeps` failed 7 runs of 100.

**Cause.** The patrol read one head every 5 s, on the assumption that a head has some 4 KB. With heads of 200 KB an idle peer received up to 50 KB a second, at the cost of others' lines.

**Fix.** After a head from another peer, the patrol waits for as long as that takes at 4 KiB a second. That test's peer now receives 19 to 21 MB, for 27 to 35 before, against a limit of 32.

**Test.** `TestABackgroundScanOfLargeHeadsFetchesLittle`.

**Cost.** None for heads of under 20 KB. A larger one also names more locators, so a loss is found about as soon.
