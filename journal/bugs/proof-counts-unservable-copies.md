# A proof counted copies that their holders could not serve

**Found by** a tester, which is a model, on real processes. It showed in 4 runs of 28.

**How it showed.** Every other holder listed a block that it could not prove, or had a bad byte in it. The one good holder retired, and the block was refused.

**Cause.** A proof compared tallies, which come from the index, and read one random item of each kind. If that failed, the next proof drew another.

**Fix.** Each holder must *show* every item: read it with its code, prove its header, and hash it with the asker's nonce. Showing also makes an honest holder
find its damage and its missing hashes, so it mends them from the peer that is leaving. The sample stays, since a holder may show and not serve. One that fails is asked for again until it is served.
A holder that keeps failing, where most pass, gives its place to another for a time.

Downloading every bundle from all 8 would have needed no new request, but 8 times the peer's data over a home line.

**Cost.** Letting a shard go reads it once from the peer's disk and from each holder's, and brings 8 bytes an item from each. Holders of the last release cannot show.
At first that kept an upgraded peer from retiring among them, as a second tester found. So a holder that resets the request must send every item, which costs a whole download from each.

**Tests.** `TestCopiesThatTheirHoldersCannotReadAreNoProof`, `TestASampleThatHasFailedIsNotDrawnAgain` and `TestAHolderThatShowsNothingDoesNotHoldUpARetirement`, in `internal/replica/repair`.
