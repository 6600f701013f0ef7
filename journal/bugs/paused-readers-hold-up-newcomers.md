# Paused readers held up a gateway's other callers

**Found by** a model that checked the tests: `TestPausedReadersHoldNobodyUp` failed 2 runs of 305, and its form for an archive node 8 of 60. Tracing that with 1,000 readers and the real budget showed the second fault.

| cause | fix | test |
| --- | --- | --- |
| In a budget of 64 MiB, a new request needed as much free memory as a heavy one. So older heavy ones got all that was freed, wave after wave | It needs at most a twelfth of the budget. That changes nothing in the real one | `TestPausedReadersOfAnArchiveNodeHoldNobodyUp` |
| A request that was displaced counted as memory on its way back, even while its refusal waited for a paused caller. No other was displaced meanwhile, so everyone waited until their deadlines | It stops counting once it waits for its caller | `TestARefusalThatNobodyReadsHoldsUpNoOlderTask` |

Both tests failed without their fixes. A sixth was tried too, but is more than the oldest heavy task leaves, and failed 8 runs of about 800.
`TestPausedCallersAreDroppedOnlyForThoseWhoWait` fills its budget exactly, so it now has the real one, with 192 callers for 84.

**Left.** With 1,000 paused readers, one ordinary request of 1,080 got an HTTP error at once, probably as busy.

**Cost.** None known.
