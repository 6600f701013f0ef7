# A bridge that was short of processor time all but stopped placing

**Found by** a developer, which was a model, in a load on 500 machines. It was stopped at 960 s with 75% stored, and ten owners had over 4,000 unstored lots each. In one's dump, calls had waited 7 minutes for the placer.

**Cause.** One goroutine takes every receipt and every partner's question. After each it made a pass over the peers' queues.
Once behind, it timed receipts as it took them, so sound peers seemed late. Each late peer has its whole queue planned again, which put it further behind.

**Fix.** The placer takes all the events that wait, each with the time at which it came, then the tick, and then makes one pass. A survey that finds nothing new causes no work.

**Tests,** in `internal/bridge`: `TestEventsThatHaveWaitedShareOnePassOverTheQueues` and `TestAPeerIsNotSlowBecauseItsAnswerHasWaitedForThePlacer`.

No simulation had shown it, since computing takes no simulated time. [A patch](../../experiments/load/starved-placer.patch) has the placer sleep for a multiple of the processor time that it uses:

    git apply experiments/load/starved-placer.patch
    STARVE=400 go test ./internal/bridge -v -run TestTheModel -model 500 -model-stop 20m

In one run each, the owner stored 19 of its partners' 499 parcels in 20 minutes before the fix, and all in 497 s after it.

A lone bridge on starved cores once stored 2 of 900 new blocks in 4 minutes. That would fit, but was not traced.

**Cost.** None was seen. The fix moves the edge, and does not remove it. Nobody stands in for an owner that is slow and still works, so the slowest sets a load's end.
