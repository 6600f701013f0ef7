# A caller that hung up failed another

- **Found by:** a tester (a model), on the released program.
- **How it showed:** the second caller of a slow block was refused if the first left, and a header waited for somebody else's whole block.
- **Cause:** the shared fetch ran under its first caller's context and budget, and any smaller request joined it.
- **Fix:** a fetch is a `flight` that belongs to all its waiters. The one that stays longest pays for it, and it ends with the last. A header never joins a larger one. A first version blamed the peers when the flight was waiting for a core, and gave callers with one deadline different reasons.
- **Tests:** `TestFetchOutlivesTheCallerWhoBeganIt`, `TestSmallRequestsDoNotFailWithAWholeBlock`, `TestCallersWhoRunOutOfTimeTogetherAllGetTheVerdict`.
- **Cost:** a goroutine for each fetch. A caller whose time ends while another still waits gets `unavailable`, and only the last gets the search's own verdict.

A tester (a model) saw by reading that `eth_getLogs` counted a block's logs twice if it tried the block again for lack of memory, which could give a false `too_large`. They count once their memory is granted. This has no test of its own.
