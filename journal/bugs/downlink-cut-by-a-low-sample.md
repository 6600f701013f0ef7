# A downlink stayed slow after a cut that went by a low sample

**Found by** repeated runs of `TestAuditorFillsTheLine`, which a model made. It failed once, with the line 89% full.

**How it showed.** A new client used 70 to 85% of its line for ten seconds. In a copy of the test that logs the pace, 3 runs of 251 were under 90%, and the worst was at 79%.

**Cause.** Losses from the first overflow are reported for a second, and cut the pace again. If calls have only just begun to queue, that cut goes by one sample, which may span a lull.
The downlink took that speed for the line's, and grew eight times more slowly above it, although the next samples showed more.

**Fix.** A later, faster sample replaces that speed, and raises the pace in proportion, to 7/8 of the sample at most (`internal/overlay/transport/downlink.go`).
The worst of 385 runs was then at 93%. The median stayed at 98%. A bursty line answered as many requests as before, in over 300 runs each.

**What failed.** Replacing the speed alone left one run of 367 at 90.2%, since its pace had to grow back from half of the line.

**What is left.** One overflow can still cut the pace several times. That causes the runs at 93%.

**Test.** `TestAPaceThatWasCutByALowSampleSoonRecovers`, which fails without the fix.
