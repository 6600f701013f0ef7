# Sixteen heavy callers got almost no answers

- **Found by:** a tester (a model), on the released program.
- **How it showed:** two callers of blocks with 740,000 logs got 79 answers in 8 s. Sixteen got 3, and 347 refusals.
- **Cause:** a replay's size and work are not known until it has run. Every newcomer began as a small task, so it went ahead of the older ones for both cores and memory.
  All grew to a fifth of what they needed, the youngest were refused, and their callers came back as newcomers.
- **Fix:** a task needs a *seat* to pass 2 MiB. Seats go in order of arrival, and only as many as fit if each grows as recent heavy tasks have. The oldest need leave only an eighth of the budget free.
  A fetch that must still give up its memory queues again in its old place, holding nothing, and is not refused. A task that has waited too long to finish gets no seat: in a long queue, all would go to such.
  For cores, one *elder* no longer sinks as its work grows, so that long replays which need little memory finish one by one too.
- **After:** 121 answers for two callers, and 124 for sixteen, with no refusal.
- **Tests:** `TestManyCallersOfLargeBlocksStillGetAnswers`, `TestALongQueueForMemoryServesThoseWhoCanStillFinish`, `TestSomeOfManyLongReplaysFinish`, `TestReplaysThatDoNotFitTogetherTakeTurns`.
- **A wrong first version:** the elder kept its place while it waited for a seat, so those that had one got no core. A hundred simulated callers got 24 answers, and 98 once it gave the place up.
  Loops of the tests showed two more: a flood of light tasks kept the elder from a core, and one blocked task had seven displaced where one would do.
- **Cost:** beside very heavy requests, one of 2 to 6 MiB now waits its turn among them. A displaced fetch downloads its block again.
