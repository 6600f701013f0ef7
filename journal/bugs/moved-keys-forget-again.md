# Moved keys can still forget their history

**Found by** a tester, which is a model, trying the fixes on real processes. Four attesters that were moved with `attester init --key` signed a second history on an old backup. With two moved and one down, nothing was signed. A killed `move-keys` left an attester that called itself a copy.

**Cause,** by reading. A key alone carries no history, and the roll call passes four empty attesters. `folder.begin` does not write the mark again once the history is there.

**Fix.** A second `move-keys` writes the history and the mark again, in a folder that has no key yet. The manual has the whole folder moved, in place of the key.

**Test.** `TestAMoveThatIsCutShortLeavesNoCopy`, which failed without the fix.

**Left.** An attester that is given only its key has lost its history, as one on a snapshot has. If all four have, and the node is on an old backup, they still sign a second one: nothing that they can reach remembers the first.
That is the known issue `rolled-back-attesters`, with the script `attesters/moved_keys_forget_again.py`. The wait for the fourth attester stays, since it alone may remember the last checkpoint. Its script expected no wait, and is gone.
