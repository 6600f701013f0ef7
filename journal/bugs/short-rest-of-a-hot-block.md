# Every holder refused the short rest of a hot block

**Found by** a developer, which was a model, logging each call of the clients in `KILL=1 reading/hot_block.py`. 3 of 9,600 were refused, while the median wait was under 2 s.

**How it showed.** Each had got most of its parts within 2 s or so, and lacked only the last four or five. It asked for those over 150 times. Some 35 holders made offers, many with no queue, and every one then said "busy".

**Cause.** A reply of under 3,300 bytes skips the queue, so it is refused once its item takes a quarter of the line. That share counted the item's long replies too. In a rush those fill every holder's line, so a short read of the block could get through nowhere until the rush ended.

**Fix.** Only short replies count toward that share.

**A second cause.** One more client took 9.2 s. Dead and busy holders kept its window shut, and for 8 s it asked none of the caches that they named. A cache stood in at once only for a holder's first "busy", when there were none yet. It now does for any.

**Wrong guesses.** Earlier attempts put these refusals down to starved cores, and to [slow caches](caches-take-the-whole-block.md). A median of 0.7 s beside one refusal said otherwise.

**Tests.** `TestLongReadsDoNotCrowdOutAShortOne`, in `internal/overlay/fetch`: 5 reads of 20 were served without the fix. `TestACacheIsAskedThoughItsHolderNamesItLate`, in its `plan`.

The script then passed three times running, with none of 14,400 traces refused.

**Cost.** An item's short replies can take a quarter of a line beside its long ones. Each "busy" that names a new cache costs one more call, unless the client takes the network for overloaded.
