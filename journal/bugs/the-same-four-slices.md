# A command line that was seldom run never filled its table

**Found by** timing it for the first time: `go run ./readpath -command 30m -aged 5 -traces 6 -dead 0.075 -clients 400` in `experiments/`.

**How it showed.** After 15 runs, half an hour apart, three traces in four still asked for a referral first, which is a round trip.

**Cause.** A trace copies four of the table's 16 slices, and took the first four that were missing or 20 minutes old. Those were always the same.

**Fix.** The oldest go first. On seeds 9301 to 9303, p50 / p99 fell from 179 / 369, 179 / 361 and 175 / 357 ms to 111 / 349, 118 / 302 and 119 / 308.

**Cost.** None was seen. Such a client renews two slices in each run, so a slice can be eight runs old. The model does not age its table for that.

**Test.** `TestAClientThatIsSeldomRunComesToKnowEveryPeer` in `internal/overlay/fetch`.
