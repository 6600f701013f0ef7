# A search for a far slot was refused as too large

**Found by** the project's own records: [it was a known trade](../state-and-calls.md).

**Cause.** After each 256 keys, a call was run as if all the rest were empty, and refused if it then passed 1,024. A loop that ends at the first full slot never ends in such a run.

**Fix.** A call is `too_large` only once it has read 1,024 proved keys, and needs another.

**Test.** `TestASearchForAFarSlotIsNotTakenForEndless`.

**Cost.** A call that really reads without end now fetches 1,024 keys, not 256. Among few or slow peers it runs out of time first, and is `unavailable`, [unless no value can stop it](limit-of-keys-refused-late.md).
