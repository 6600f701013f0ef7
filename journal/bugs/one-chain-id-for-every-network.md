# Every network had one chain ID

**Found by** a tester, which is a model, after [the first fix](fork-reads-another-network.md).

**How it showed.** Two new devnets paid 111 and 222 to one address. `anvil --fork-chain-id 4997458` gave 111 for the second, since that flag skips the check of `difficulty`.
And Hardhat, given a hardfork history, ran `CHAINID` at the fork's block with the false ID that the gateway told it.

**Cause.** Tools cache by chain ID, and the first fix worked around that tool by tool. It had rejected an ID for each network on a wrong guess: that this needs new headers, and changes a seed's blocks.
It needs neither. Attesters sign the ID already, and only constructors in block 0 read it, so that block is deployed under the old ID.

**Fix.** A new chain draws an ID, and `CHAINID` gives it. The false ID is gone.

| choice | other option | why not |
| --- | --- | --- |
| the ID is a hash of the attesters' random keys, and is then saved | fresh random bytes | a node with no folder, or a lost one, would draw another ID than its attesters had signed |
| `history.Proven` carries the ID to the replay | a field of the verifier | about 20 places make a verifier. One that forgot the field would give a wrong trace whenever the receipt stays the same |
| an attester asks the node, until it has saved a block | a flag | one more thing for four owners to agree on. A wrong ID only makes its signatures useless, and a root file corrects it |
| `difficulty` stays the start of the block's hash | delete it too | existing networks share an ID, and so do copies of a devnet. Plain anvil and forge would again read another's state there, in silence. No opcode reads the field |

**Tests.** `TestTwoNetworksDifferInWhatForkingToolsCacheBy`, `TestAChainKeepsItsID`, `TestEveryAnswerHasTheNetworksOwnChainID`, `TestAnAttesterReplaysAndSignsUnderItsFirstChainID`, and Hardhat itself in `test/clients/forks.test.mjs`.

**What remains.** Hardhat compares nothing but the ID and the URL. So between networks that share an ID its cache must be cleared, and the manual says so. The false ID had covered two older networks, though never copies.
A root file with no attesters has no signature on its ID, which is then trusted as its pin is.
