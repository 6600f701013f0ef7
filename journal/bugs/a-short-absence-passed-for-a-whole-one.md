# A proof of absence that stopped before a payment passed for a whole one

**Found by** a tester (a model). The payer's opponent saved evidence that a hash is in none of blocks 0 to 5. An arbiter whose root file pinned block 30 ran `verify --tx`, and got `not_found`, though the payment is in block 25. JavaScript said the same.

**Cause.** `SearchClaim.Absence` checked that the range begins at block 0, and not where it ends.

**Fix.** It must reach the reader's own pin. A shorter proof exits with 1, and names both ranges. Past the pin an offline reader knows of no block, so the refusal says how far the proof reaches.

**Rejected.** Requiring it to reach the checkpoint in the file would refuse honest files, since the chain grows while one is made.

**Cost.** An honest proof no longer gives `not_found` under a pin that has since passed its end. Without `--tx`, `verify` still prints what it proves.

**Test.** `cmd/tracewell/testdata/trace/history.txt`.
