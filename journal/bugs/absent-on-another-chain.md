# Evidence proved a stored transaction absent

**Found by** reading the search beside [the check of a row's chain](rows-of-another-chain.md), before any release had it.

**How it showed.** The same attesters signed two chains that part at block 1. A file of 2,907 bytes, made on the other chain, verified and listed no match for a transaction of the reader's own.

**Cause.** A client proved the block of each row's seal, but the file did not keep that proof, and its reader checked only the signatures.

**Fix.** Rows come with the proofs of their seals' blocks. A file has one checkpoint, from which all of its headers hang, and must show the reader's pin. [The entry on histories](../histories.md#which-chain-a-row-is-of) has the options.

**Test.** `TestProofsOfAnotherChainShowNoAbsence` tries 20 pins, with files that show the pin, that hide it, and that mix both chains.

**A fault in the first fix.** It checked only the header that shows the pin. With a root file that has no attesters nothing signs the checkpoint, so a false header past the pin passed beside that one.
And a link to a newer pin proves one header, not its checkpoint. Now the newest header is checked, and after a link each other one must be its ancestor. `TestTrueHeadersVouchForNoFalseOneOfTheirCheckpoint` tries every case up to 13 blocks.

**What is left.** Offline, nothing tells two chains apart that part after the pin.
