# Three ways in which a subscription stalled

**Found by** review, and the last beside a real geth.

| cause | fix | test |
| --- | --- | --- |
| The four turns to search the past went by arrival, so one host's sockets could hold them all and fill the line. Behind 100 of them, a user waited 39 s | a host's sockets first share three turns of their own | `TestAStrangersSearchesOfThePastLeaveATurn` |
| All sockets share one poll, which ran in the context of whichever came first. If that one closed, the poll failed, and nobody asked for another 2 s. A stranger could repeat that | a poll that its socket cut short does not count | `TestASocketThatClosesDuringThePollCostsOthersNoPoll` |
| A block that is too large for peers was tried again for ever, in silence | the socket is closed, with the block's number | `TestASubscriptionThatCanNeverGoOnClosesItsSocketAndSaysWhere` |

A notification with an `error` in place of its `result` would have spared the socket's other subscriptions. geth sends none, so its clients take any notification for an event.
