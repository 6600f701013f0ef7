# Legal blocks took peers far past their stated memory

**Found by** the drill `extremes` and by reading each instruction and reply that allocates, both the work of a model. In its first run peers took 79 to 112 MB, before it had its worst block.

| cause | fix | test |
| --- | --- | --- |
| Each depth of calls took 40 KB of stack, and kept its memory after it had returned | Stacks lie end to end. Memory goes once it cannot be return data, and grows by an eighth | `TestNestedCallsHoldLittleMoreThanTheyHaveFilled` |
| A block kept the room of its transactions' logs, journals and transient storage, so it held the most of each at once | They go with the transaction, if they are large | `TestABlockKeepsNothingOfAGreedyTransaction` |
| Audits and fetches for the cache replayed beside each other, and beside a write | A holder runs one transaction of over 2 MiB at a time | `TestAHolderRunsOneGreedyTransactionAtATime` |
| Strangers' pulls, offers and requests to show items each read a whole bundle, several at once | Reads of over 2 MiB take turns | `TestLongViewsTakeTurnsAndHoldUpNoShortOne` |
| A retiring peer read a bundle with all its code for each spot check of each holder, and took 289 MB. A holder could also answer with as much | It reads no code, and takes a reply of little more than the right one | the drill |
| Repair took turns over much code, but any source could send 16 MiB of data with no turn | A long reply waits for the turn too | `TestALongReplyIsNotTakenInBeforeItsTurn` |
| A rebuild made the locators of 64 blocks at once, which can be 256,000 | It stores them every 8,000 | none: it was found by reading |

## Why not 60 MB

The price of memory is quadratic in each call, so 200 nested calls buy far more than one. The first test above has a transaction whose open calls have filled 24 MB, and by the prices the most is about 33.
The same transaction can load 13 MB of code, and an idle peer has 25 to 30 MB resident. That is over 60 MB with no garbage at all. Only paging calls or code out to the disk could avoid it, and a full peer has no room for that.
Refusing such a block would lose it. So the bound is now 128 MB. The older drills and the soak still hold peers to 60.

The node's 5 MiB for a request keep the drill's inputs to 2.5 MB a block. With that limit lifted, six blocks of 14 MB of input and nested memory took peers to 99 MB.

**Still open.** A rescue goes ahead of a slow source, so that no liar holds up a last copy. Each such source can then hold 16 MB more.

Over five runs the worst peer took 93 to 113 MB, the bridge 256 and the gateway 353. Two runs on crowded cores failed: two calls of 900 slots each, which otherwise take 31 to 48 s, ran out of their 50.
I guessed that the client's cache of heavy blocks was too small, but twice the size changed nothing. In one of those runs the last holder also retired with some items on only 7 of the 8 others. That is not traced.
