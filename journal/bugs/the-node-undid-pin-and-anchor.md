# The node undid `pin` and `anchor`

**Found by** a tester (a model). A root file that was lost after `pin` came back with the older pin. And if `anchor` ran while the node rebuilt its chain, the node put version 1 back, in silence.

**Cause.** The file has several writers, and each wrote what it had read long before. The node's own copy was written only at a start. The follower shares that code.

**Fix.** Each writer reads the file again just before it writes. The node changes only the addresses and Ethereum's rules in it, and refuses another network's. `pin` and `anchor` write nothing if it has changed, and say so.
The node's copy follows the file while it runs, and once more as it stops.

**Why a timer.** It looks once a second. The commands cannot tell it: they may run as another user, and its feed takes no change.

**What remains.** Two writers that read again within the same few milliseconds can still overwrite each other. A file that is lost within a second of a change, or changed and lost while the node is down, comes back as it was before. Older root files stay valid.

**Tests.** `TestAStartingNodeUndoesNoChangeToItsRootFile`, `TestALostRootFileComesBackAsItWasLastChanged`.
