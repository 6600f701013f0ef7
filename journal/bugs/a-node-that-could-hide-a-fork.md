# Attesters signed beside a node that could hide a fork

**Found by** the change's author, as a limit, and taken up by a reviewer. Both are models. No release had this code.

**How it showed.** By reading. If the follower and the attesters kept an old genesis file, and their nodes refused `eth_config`, they went on past Osaka or a change of the blobs' schedule, which change no header.
They signed the old rules for good, until some block failed. A trace could then differ from the node's wherever its receipt did not.

**Cause.** "The node cannot tell" was taken for "there is no fork".

**Fix.** From Prague on, an attester signs nothing unless its node answers. The method came with Osaka's releases, so any node that knows a later fork has it. The follower still reads any node, since nobody trusts it.

**Test.** `TestAfterPragueNoBlockIsSignedByANodeThatCouldHideAFork`.

**Cost.** A provider that blocks the method cannot serve an attester or a devnet.

**What remains.** From London to Prague each fork that changes execution also changes the header. The forks before London do not, and geth has no answer to give on such a chain, so there the genesis file is trusted.
