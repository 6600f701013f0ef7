# A bridge took a peer's folder

**Found by** a tester, which is a model, on real processes.

**How it showed.** A bridge was given the folder of a stopped peer of another network. It overwrote `history.*`, and the peer then refused all the blocks of which it was the last holder.

**Cause.** Each program looked only for its own files. A bridge knew a folder's network from `progress.json`, and took one without it for new.

**Fix.** `occupant.Check` knows the names that each of the six kinds of program writes, and all call it before they write. A marker file was not used: the releases' folders have none, and it could be lost. Any one name is enough.
A folder that a release let two programs share still opens for both, since refusing would strand their data. The exception is a bridge beside a peer, the one pair that writes the same files.

**Tests.** `TestAnyOneFileTellsWhoseAFolderIs`, and `TestBridgeScripts/folders` for each program's wiring.

**Cost.** One listing of the folder at each start. A client's `--state` can no longer begin inside another program's `--data` folder itself, though it can in a folder below that.
