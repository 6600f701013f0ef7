# A copy of a devnet signed a second history

**Found by** a tester, which is a model, on real processes. A devnet and its copy became one network, and the first one's gateway gave the copy's balances.
A backup that was unpacked over its folder left blocks "settled" that nobody could trace.

**Cause.** A devnet vouches for its attesters' folders, so that it can be moved. It did not check what an owner must: that the original has stopped, and that no peer knows of more.

**Fix.** It holds a socket that is named after its keys, so a second one with those keys does not start on that machine. Nor does it start if a peer's history is longer than every attester's.
That second check missed the very case that it was for, which I had not run again: a backup also overwrites the peers' histories, and leaves only files with new names.
I then counted starts and stops, in `layout.json` and in a file's name. Further testers got past that: with a backup of a running devnet, with one that only an earlier release had run since, and with a second backup of the same count (`attesters/devnet_other_backup.py`).
The count is deleted. A start now reads the peers' items, and fails if one is of a block that no attester remembers. I had thought that this needs an open store, which writes; `store.Walk` does not.
Asking for `--restored` was weighed, but it would break every script that copies a devnet.

**Test.** `TestACopySignsNoSecondHistory`. Without that fix, only the tester's scripts were run. `TestABackupThatIsUnpackedOverItsFolderDoesNotStart` failed without its fix, and `outside/devnet_backup_same_start.py` passes both ways. The test no longer expects a refusal where the chain has not grown since the backup, as no second history can come of that.

**Cost.** Two devnets that an earlier release made from one seed have the same keys, and no longer run at once. A start reads all the peers' data: under a second for 1.4 GB that was in memory, timed once.

**Left.** A client bans the peers of a second history, since a path that misses its checkpoint is no different from a lie. Asking the sender for its checkpoint first would give every liar a further call, so that was not built.
A copy and its original that run in turn still grow apart under one root file. A client that has seen both refuses with `conflicting_checkpoints`.
