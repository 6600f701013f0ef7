# A renewed pin made a client forget every peer

**Found by** a tester, which is a model, on real processes. `pin` renewed the root file under a running gateway, and the file's four bootstrap peers later died. Restarted on the same state folder, the gateway refused a stored block, with eight peers alive.

**Cause.** Addresses were saved in a folder named after the whole root file, so any change to that file lost them.

**Fix.** They are saved with the network's bans, as is the key that their tokens belong to. Those that an earlier release saved are read until the first save.

**Tests.** `TestSavedPeersOutlastAChangeOfTheRootFile`, which failed without the fix, and `TestPeersThatWereSavedForOneRootFileAreRead`.

**What the fix broke.** A new tester (a model) found that one refused run under another root file then saved an empty table, which hid what the earlier release had saved. An empty table is no longer saved.

**Cost.** Two more `stat` calls at a start.

**What is left.** Root files with no attesters share addresses only if they have the same pin, since nothing else shows that they are of one network.
