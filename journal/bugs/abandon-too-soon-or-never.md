# `--abandon` ended too soon, or never

**Found by** a tester, which is a model, on real processes.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A last holder could not open its journal after a power cut. It retired in 6 s, and 40 of 40 blocks were refused | Only read errors in data files had to last 5 minutes | So must those in a journal or in salvage | `TestAnUnreadableJournalIsNotGivenUpAtOnce` |
| A last holder had lost the hashes of 41 blocks. It never retired, and said that others were copying | It listed those blocks, so others had to show them, but it could send them to nobody | A retiring peer counts them as missing. `--abandon` gives them up after 5 minutes, and lists them | `TestOnlyAbandonRetiresOverAnUnprovableBlock` |
| During the 5 minutes it said that others were copying | The last check gave no reason | It says that the error may pass | the same |

**Cost.** A retiring peer with unprovable blocks lists their epochs whenever it takes stock.
