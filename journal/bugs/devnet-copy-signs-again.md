# A copy of a devnet signed a second history

**Found by** a tester, which is a model, on real processes. A devnet and its copy became one network, and the first one's gateway gave the copy's balances.
A backup that was unpacked over its folder left blocks "settled" that nobody could trace.

**Cause.** A devnet vouches for its attesters' folders, so that it can be moved. It did not check what an owner must: that the original has stopped, and that no peer knows of more.

**Fix.** It holds a socket that is named after its keys, so a second one with those keys does not start on that machine. Nor does it start if a peer's history is longer than every attester's.
That second check missed the very case that it was for, which I had not run again: a backup also overwrites the peers' histories, and leaves only files with new names.
So each start now leaves a file that is named after its number, and counts itself in `layout.json`. A name past the count shows that a backup was unpacked over the folder.
Asking for `--restored` was weighed, but it would break every script that copies a devnet.

**Test.** `TestACopySignsNoSecondHistory`. Without that fix, only the tester's scripts were run. `TestABackupThatIsUnpackedOverItsFolderDoesNotStart` failed without its fix.

**Cost.** Two devnets that an earlier release made from one seed have the same keys, and no longer run at once.

**Left.** A copy and its original that run in turn still grow apart under one root file. A client that has seen both refuses with `conflicting_checkpoints`.
