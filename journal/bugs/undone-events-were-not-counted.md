# A readable trace did not count the events that were rolled back

**Found by** a tester (a model). The calls were marked, but nothing said that they had emitted events, though a trace "counts what it leaves out". The manual's exceptions to a history also lacked the topic of such a log.

**Cause.** The call tree drops a failed call's logs, as a receipt does.

**Fix.** Each frame counts those that it has lost, and the view shows the number.

**Test.** `TestEventsThatAFailureUndidAreCounted`.
