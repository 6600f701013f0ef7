# A block that was asked for just before it was stored was refused

**Found by** a tester, which is a model, in [the final record](../final-record.md). It repeated in 2 runs of 2, and on the fourth release.

**How it showed.** The refusal, `too_recent`, came at the deadline, 9 s after 8 peers had the block. A request that joined that search after the block was stored was refused too.

**Cause.** Only a search for an item that must exist asked its deniers again. Any other was meant to end on their denials. But one peer that offers and stalls keeps it going to the deadline, and for a hash one dead peer does.
The denials then stood for all that time. That held for every kind of item. Also, whether a block must exist was decided once, so a checkpoint that came later did not take the search beyond the region.

**Fix.** The rota asks the likely holders that have denied an item again, whatever its kind, spread over each lap. A search takes note of each newer checkpoint.
An epoch's link is not fetched by a search, and was already asked for again each second.

**Wrong guess.** The first reading blamed only the fixed goal. But in the tester's case the client never hears of a newer checkpoint: its one poll comes before the block, and only a holder's proof brings the next.

**Cost.** Nothing where all peers answer: an unknown hash takes 30 reads and is refused in 120 ms, as before. Beside a dead peer it takes about 75 reads in its 10 s, where it took 32.
A list of unknown hashes would multiply that, so past 64 such searches a client lets their denials stand, and each takes 32. No request shares a search for a hash, so only one that was made before the hash was stored can be refused for that.

**Tests.** `TestAnItemThatIsStoredDuringItsSearchIsFound` and `TestACheckpointThatComesDuringASearchTakesItBeyondTheRegion` in `internal/overlay/fetch`, and `TestADenierIsAskedAgainWhateverKeepsTheSearchGoing` in its `plan`, fail without the fix.
`TestUnknownHashesStayCheap` holds the cost. On real processes: `batches/asked_just_before_stored.py`.
