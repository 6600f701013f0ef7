# One slow entry failed the rest of its batch

- **Found by:** a tester (a model), on the released program.
- **How it showed:** 84 of 99 stored blocks were refused, unfetched, behind an entry that took 7.5 s to be refused.
- **Cause:** finished entries kept their places in the window of 16 until the first was written.
- **Fix:** an entry that is ready early is encoded, lets go of its block, and leaves the window.
- **Tests:** `TestEntryThatHangsFailsNoOtherOfItsBatch`.
- **Cost:** up to 25 MB of the budget for each batch. An answer of over 1 MiB keeps its place, and its first MiB is made twice.
