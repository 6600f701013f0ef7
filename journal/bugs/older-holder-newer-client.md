# A client that had seen a newer checkpoint got nothing from older holders

**Found by** two testers, which are models.

**How it showed.** The only holders left were 20 blocks behind a gateway. It was refused all their blocks for good, while a new client got them at once.

**Cause.** A client asked only for a path to a peak of its newest checkpoint. Once that peak ends past a holder's log, the holder says "behind".

**Fix.** A holder that is behind is asked again with the pin's size, and then with 0. Each reply is checked at the size that it was asked
with, and never moves the client's checkpoint. Searches, audits and the census all do that. Released peers answer such requests already.

**Tests.** `TestOlderHoldersServeAClientThatHasMovedOn`, `TestAFallbackBelievesNoMoreThanANewClientOrEvidence`.

**Cost.** Such a read takes one or two more round trips, and the planner's pauses of 150 and 300 ms. For what the last step trusts, see
[the returning holder](returning-holder-cannot-prove.md).
