# A root file with no attesters took another network's denials

**Found by** the developer of [the mark](denials-before-catching-up.md), a model, from the code.

**How it showed.** A client that trusted its pin alone reached only peers of another network with the same chain ID and sharding. A hash that those lacked was `not_found`.

**Cause.** The two marks differ only in the attesters, which such a client does not know.

**Fix.** Before it says `not_found`, it asks for the newest checkpoint, and one that contradicts its pin counts as silence. That costs it a round trip for each unknown hash.
Learning the mark from a peer that has served would let one liar void every honest denial.

**Test.** `TestAPinAloneTakesNoDenialFromAnotherHistory`.

**What is left.** Nothing contradicts the pin if the other chain is shorter, or is two epochs past a pin of under 512 blocks. One peer of the right network that answers is enough, whoever has denied.

**Since then.** `not_found` [needs a proof](../proved-refusals.md). Of the rules on who may deny, only the wait of a starting peer for its table is left.
