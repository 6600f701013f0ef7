# A block that contradicted the root file's pin passed, and a wrong pin's bans carried over

**Found by** a tester, which is a model. Both need attesters who have signed two histories, as one seed at two scales does.

**How it showed.** A root file pinned block 10 of one history, and the network had 1,040 blocks of another. After one request for the newest block, the other's
block 5 was printed as verified. And bans made under such a wrong root file took hold under the right one once the chain had passed 1,024 blocks.

**Cause.** A proof of a much newer checkpoint leaves out the older one's last, partial epoch. The new checkpoint then replaced the pin for all blocks, and a proof that had
compared nothing was taken to show that two pins are of one history.

**Fix.** The path of a block below the pin passes through one of the pin's peaks, so the client checks it there too. Bans carry over only if the proof spanned both
checkpoints, or a holder proves the shorter one's last block against the longer. That must hold for the other pin, and for the checkpoint that it had advanced to.

**Tests.** `TestNoBlockThatContradictsThePinPassesUnderANewerCheckpoint`, `TestBansPassOnlyToAPinOfTheSameHistoryHoweverFarTheChainHasGone`.

**Cost.** A few hashes for each block below the pin. No request changes.
