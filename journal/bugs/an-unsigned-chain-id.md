# A root file with no attesters and a wrong chain ID gave a wrong trace

**Found by** a model that reviewed the change to an ID for each network, [by reading](../review-of-chains.md). It is now reproduced on a devnet: with `"attesters": []` and another `chain_id`,
a transaction that reads `CHAINID` was traced with the wrong ID on its stack, and exit code 0. One that logs it was refused as `invalid_proof`, and its honest senders were banned.

**Cause.** Attesters sign the ID. Larchain's headers do not name it, so without attesters nothing ties it to the pin. The fifth release had one constant ID, and refused any other.

**Options.**

| option | why not |
| --- | --- |
| refuse every such file | taking the attesters out is a documented way to trust only the pin |
| a digest of the ID in the root file | earlier programs refuse unknown fields, and existing files would stay open to it |
| that digest in the case of the pin's hex digits, as in EIP-55 | scripts compare that text, and existing files would stay open to it |
| believe the network's mark in peers' answers | liars can forge it, and evidence is checked offline |
| put the ID in a header | a seed would no longer fix the chain |

**Fix.** Under such a file, `CHAINID` ends the replay or the call as `unsupported`. All that does not read the ID is answered as before. The values that led to the instruction are proved first, so a lie cannot hide behind the refusal.
A holder still trusts the ID, since it answers nothing. Ethereum's leaves commit to the ID, so they need none of this.

**Cost.** With no attesters, a transaction that reads the ID is refused even when the ID is right, and so are the later ones of its block, since a receipt does not commit to writes. The generated ledger never reads it.

**Test.** `TestNothingThatReadsAnUnsignedChainIDIsAnswered`.
