# A client that was killed forgot its checkpoint

**Found by** a tester (a model), as a lead.

**How it showed.** A real gateway that had answered with block 25 was killed, and its state folder had no checkpoint. So it began again at its root file's pin, block 20. Peers that are behind could then give it an older `eth_blockNumber`, and it would not notice a second history that parts after the pin.

**Cause.** Only `Close` saved the checkpoint.

**Fix.** It is saved at the end of the request that learnt it, as bans and addresses are.

**Cost.** One small write for each new checkpoint, for which a request waits 250 ms at most. It is not synced, so a power loss can still take it.

**Test.** `TestAClientThatIsKilledKeepsItsCheckpoint`.
