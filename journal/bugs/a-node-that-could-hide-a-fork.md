# Attesters signed beside a node that could hide a fork

**Found by** the change's author, as a limit, and taken up by a reviewer. Both are models. No release had this code.

**How it showed.** By reading. If the follower and the attesters kept an old genesis file, and their nodes refused `eth_config`, they went on past Osaka or a change of the blobs' schedule, which change no header.
They signed the old rules for good, until some block failed. A trace could then differ from the node's wherever its receipt did not.

**Cause.** "The node cannot tell" was taken for "there is no fork".

**Fix.** From Prague on, an attester signs nothing unless its node answers. The method came with Osaka's releases, so any node that knows a later fork has it. The follower still reads any node, since nobody trusts it.

**Test.** `TestAfterPragueNoBlockIsSignedByANodeThatCouldHideAFork`.

**Cost.** A provider that blocks the method cannot serve an attester or a devnet.

**Before London.** From London to Prague each fork that changes execution also changes the header. The forks before London do not, and geth's `eth_config` names none, so `a598475b` trusted the genesis file there.
Now the node runs five small programs by `eth_call`, at its newest block, and the results must be those under the genesis file. One measures gas, and four use an opcode that a fork added.
To refuse such chains was simpler, and would have stopped networks that work. `admin_nodeInfo` has the config, and few nodes allow it.

That costs five calls at each check, only while the chain's head is before London, and an attester's node must then allow `eth_call`.
`TestBeforeLondonAStaleGenesisFileShowsInHowCodeRuns` tries each pair of ten sets of rules, and `test/ethereum/early.test.mjs` each fork on geth.

**What remains.** The programs do not show EIP-155, the limit on code, or the DAO fork. The first two change only which transactions are valid or succeed, and the third the state, so the first block that they affect fails.
A network that has signed blocks under the wrong rules cannot go on: their traces may not be the node's.
