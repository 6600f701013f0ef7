# A changed file of state evidence still verified

**Found by** [the outside check](../outside-check.md): 477 of 54,865 changes, with mended checksums, were accepted with the same answer. None gave a wrong one.

**Cause.** The question was read as any JSON, so `"Block"` passed for `"block"`. A question could also repeat a key, and show another program a question other than the one that was proved.
Proofs and code that the answer never read were passed over.

**Fix.** The reader writes the question and the proofs again, from the keys that its own answer has read, and compares the bytes. A search's filter must have its one spelling too.

**What no reader can refuse.** Nothing signs a question, so a change can give the true file of another, such as a call with less gas.
A search has many true files, since its rows depend on the chain's length and on who answered. So a changed length, or a further true record, still verifies, with the same list.

**Tests.** `TestNoChangeToEvidenceOfStateGivesAWrongAnswer` and `TestNoChangeToEvidenceOfASearchGivesAWrongList`.
