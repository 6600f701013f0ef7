# A caller that read steadily was cut off as paused

- **Found by:** a tester (a model), on the released program.
- **How it showed:** a 287 MB trace broke off when it was read at 1 MB/s beside heavy requests, or at 20 KB/s on an idle gateway.
- **Causes:** the gateway sees a caller read only when a write returns. Linux took 4 MB at once, and no more until a third of that had gone. And any request that waited for memory had a paused caller cut, however little that freed.
- **Fix:** `TCP_NOTSENT_LOWAT` keeps 64 KiB unsent at most, on Linux and macOS. Paused callers are cut only while they hold over a sixteenth of the budget together, since the caller's own system also takes an answer in bursts.
  Readers who are no longer cut could fill the budget for hours, so no answer of over a MiB begins while those in progress hold 169 MiB.
- **Tests:** `TestSteadyReadersLeaveRoomForNewcomers`, `TestLittleOfAnAnswerWaitsUnreadInTheSystem`, `TestAPausedCallerThatHoldsLittleIsNotDropped`. Both readers of the tester's script now get the whole trace.
- **Left:** a reader of a few KB/s cannot be told from one that has stopped, since its system opens its window less than once in 30 s.
- **Cost:** more wakings of the writer for a long answer.
