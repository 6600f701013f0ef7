# An attester's folder that was moved aside started unasked

**Found by** a tester, which is a model, on real processes. A folder was moved aside, a backup was restored in its place and signed 20 more blocks, and the first was put back. It started with 41 blocks of the 61 that its key had signed.

**Cause.** A restore found the original only by the path in its mark, which was now the copy's own.

**Fix.** A restore, also one from the key alone, leaves a note in the parent of its folder and of the old path. It names the birth of the folder that took over. Another folder of that key, whose mark is no newer than the note, asks for `--restored`.
The times are compared so that a note which a later restore cannot replace does not make every start ask. Searching the neighbouring folders for the original was rejected: the tester's was not among them.

**Test.** `TestAFolderThatWasSetAsideForARestoreAsks`.

**Cost.** One small file outside the attester's folder. Where the parent cannot be written, a restore only warns, and the old folder must be deleted by hand, as after a move to another machine.

**It caused a bug.** A further tester (a model) ran `init --key` as root under a strict umask, and gave the folder to the service's user, who could not read the note and was refused. Notes are now readable by all. `TestANoteCanBeReadByTheUserThatGetsTheFolder` failed without that.

**Left.** If the folder *above* is set aside and put back, the note goes with the wrong one: `attesters/attester_parent_set_aside.py`. A note one level higher would only move that case, and nothing on a disk shows that the disk was away.
