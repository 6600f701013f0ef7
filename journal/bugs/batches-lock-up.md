# A burst of ordinary batches locked a gateway up

**Found by** a tester, which was a model, on real processes, in trying [the fix for tiny entries](batches-of-tiny-entries.md). Of 150 batches of 250 entries, none was answered, and the gateway sat idle. Before that fix it took 900 batches.

| cause | fix | test, which fails without it |
| --- | --- | --- |
| That fix guessed a batch's entries from its commas, so it charged four times over | It pays once it is parsed | `TestABurstOfOrdinaryBatchesIsAnswered` |
| Batches were let in until a quarter of the budget was free, and their entries needed more than a quarter | Entries need an eighth | `TestBatchesThatHaveAllBeenLetInCanRunTheirEntries` |

**Afterwards,** on busy cores, 149 of those 150 were whole, 233 of 300, and 142 of 900 with 100 entries.

**Cost.** Before either fix, all 300 were answered.
