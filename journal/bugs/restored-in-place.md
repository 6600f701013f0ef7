# A node that was restored in place, and any restored attester, signed a second history

**Found by** testers, which are models, on real processes.

**How it showed.** `cp -a backup/. chain/` put back a folder that lacked a final transaction. With no sound mark beside the root file, the node started unasked, and signed other blocks at those heights.
An attester did the same on any copy of its folder.

**Cause.** [A copy showed](restored-node-reorg.md) by the inode and time of creation of a file that lives as long as the process. Writing over that file keeps both. An attester had no check at all.

**Fix.** One mechanism for both. Before each signature the signer writes a *mark*: a new file, which names its own birth and its folder's, and is renamed into place. An older mark names a file that has gone,
wherever it is written. The folder's birth catches a backup of hard links. The journal no longer names itself, and `mark.path` has gone.

A signer with no original mark does not start. `--restored` now takes a word that is derived from the copy, since a bare flag that stayed in a unit file would have vouched for every later restore.
An attester's `init --key` on an empty folder remains its owner's word, as the release documents it.

A first version made the new file under a temporary name, which a `cp -r` of the running node could list and then miss. On Linux it now has no name until it is synced. That leaves about 0.1 ms a block: 3 copies of 464 complained, at 50 blocks a second.

**Tests.** `TestNoRestoreOfANodeGoesUnnoticed` and `TestNoRestoreOfAnAttesterGoesUnnoticed` try four ways to restore. `TestAnAttesterRestoredFromABackupSignsNoSecondHistory` also puts a release's backup over an upgraded folder.

**Cost.** Two more fsyncs for each change of a chain whose node has secret keys, three with a root file, and two for each save of an attester. An attester's folder that is moved to another disk needs the word once.

**Rejected.** A file's time of change, which no copy can keep: a file cannot name its own, and `chown` moves it. Asking the other attesters: one does not know their keys, and a checkpoint shows only what a quorum has signed.
Taking a release's folder for a copy if a file was changed before it was born: that shows `cp -a` but not `cp -r`, and refuses a folder that was only copied for the upgrade.

**What cannot be told.** A rolled-back disk image is the same in every bit and inode as a restart. A release's backup on a machine with no mark is the same as a release's folder that is being upgraded, which must open.
A node then goes by its peers. [Two more kinds of copy](copy-keeps-its-birth.md) were found later.
