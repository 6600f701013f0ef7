# A peer that had been away hid the loss of a key's holders

**Found by** a tester, a model, with 22 real peers and default flags.

**How it showed.** One peer was stopped, blocks were stored, and the 8 holders of a hash were killed. The hash was `unavailable` until the stopped peer came back, and `not_found` 81 s later.

**Cause.** A [stay](outage-hidden.md) kept when a peer first answered, and forgot its absences. So a peer that had missed both the write and the outage counted as a holder that had outlived it.

**Fix.** A stay also has one absence, on disk and as told to newcomers. A peer whose absence spans an outage is no witness of it. A later absence does not replace that one, unless it spans an outage too.

**Tests.** `internal/peer/absence_test.go`. The first failed 3 runs of 3 without the fix. The second checks that an unknown hash is still `not_found` after restarts in turn, before and after an outage that lost nothing.

**What failed.** The first test passed without the fix while it stored several blocks with many locators, probably because the patrol found one lost.

**What was rejected.** Starting the stay anew at each return: after plain restarts an earlier, harmless outage would have no witness, and unknown hashes would be `unavailable` for a day.

**Cost.** 2 to 8 bytes more in a stay. An unknown hash can be `unavailable` for a day where all the nearest survivors were away during an outage, even if nothing was stored meanwhile.

**What is left,** by the code and not tried. A peer still counts as a witness if it came back just before the holders went, too late to copy from them. Of two absences that each span an outage, the first is forgotten.

**Since then.** `not_found` [needs a proof](../proved-refusals.md). Of the rules on who may deny, only the wait of a starting peer for its table is left.
