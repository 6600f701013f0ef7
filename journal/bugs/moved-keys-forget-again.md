# Moved keys can still forget their history

**Found by** a tester, which is a model, trying the fixes on real processes. Four attesters that were moved with `attester init --key` signed a second history on an old backup. With two moved and one down, nothing was signed. A killed `move-keys` left an attester that called itself a copy.

**Cause,** by reading. A key alone carries no history, and the roll call passes four empty attesters. `folder.begin` does not write the mark again once the history is there.

**It is open.** The manual now has the whole folder moved. The scripts are in `attesters/`.
