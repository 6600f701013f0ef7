# One lost ping had blocks read again

**Found by** [the run on 500 machines](../where-the-time-goes.md#the-loads-tail), where 462 bridges logged it, 1,758 times in all. A tenth logs it about 15 times.

**How it showed.** The warnings peak between 320 and 480 s, when most runs of blocks get their last quorum. In a tenth the second last slice had one 12 s before its end.
It cost time and hardly any copies: the median slice had receipts for 8.8 copies in all, which is what it was due.

**Cause.** Quorums come first, so most items have exactly five signers when their run's signers are pinged. One that missed its ping, or had failed a spot check, failed the whole run.
That was read again and offered to all its holders, although three more of them had the item in their queues. Which of the two it mostly was is not known. The warning now says.

**Fix.** While a peer that keeps up still has the item queued or on offer, the check waits, and those copies rank as first ones. Then *all* the run's signers are pinged again.
Without that second round, four could answer and die before the fifth had signed.

**Cost.** A run whose signers have really died is offered again only after the item's other holders have signed or fallen behind.

**Tests.** `TestOneLostPingHasNoBlockReadAgain` and `TestAFurtherSignerDoesNotCountWithEarlierAnswers`.
