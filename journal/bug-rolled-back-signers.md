# A signer cannot tell a snapshot, or the folder that a move left behind, from a restart

**Found by** testers, which are models. It is open.
