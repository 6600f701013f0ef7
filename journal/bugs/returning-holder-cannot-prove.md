# A holder that was away, or got a newer root file, could not prove its blocks

**Found by** testers, which are models, in four scripts.

**How it showed.** Peers took blocks, stopped, and came back two epochs later with no bridge about. Every block that they had signed
for was refused, and they failed audits. A restart with a root file of a newer pin did the same, with every alert green.

**Cause.** An item of the open epoch has a short stub, which only that epoch's hashes complete. On catching up, the log threw its old
checkpoint and hashes away and only noted the epoch as missing. `OpenLog` ignored a log below the pin, and the next save overwrote it.

**Fix.** The log keeps the old checkpoint and hashes as a remnant, in a file written before the tip moves, until the whole epoch is on
disk. It proves with that, and repair brings it along with the items. A log opens and grows below the pin. A tip that cannot be used is renamed, never overwritten.

**Tests.** `TestAFolderProvesItsBlocksWhateverTheSizes`, `TestBlocksStayProvableThoughNobodyHasTheEndOfTheirEpoch`,
`TestPeersServeAndRepairUnderAPinThatNoneOfThemHasReached`, `TestPowerLossAtAnyStepLosesNoProof`.

**Cost.** If nobody has the rest of the epoch, no proof can link such a block to a later pin. A client at first took it on a quorum's
signatures, so whoever held a quorum of keys could forge a block below the pin. It now [refuses, and the link is published first](../two-histories.md).

**Wrong guess.** I first planned a new form of proof. Released clients would have banned its sender, and asking with `known` = 0 gives the same.

**Folders that had already lost their hashes** get them from a bridge or any peer with the epoch or a remnant. Failing that, peers pool the hashes in their stubs
and bundles until those lead to the epoch's root or to the pin (`TestPeersPutALostEpochTogetherFromTheirItems`). If some block of the epoch is stored nowhere, and the
pin does not end in it, no signed checkpoint is left that reaches those items, and only a bridge can help.
