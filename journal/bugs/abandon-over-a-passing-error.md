# `retire --abandon` gave up what a passing read error hid

**Found by** reading, and shown on simulated disks: a file gave errors for 50 s, and the peer retired in that time and listed its blocks as given up.

**Cause.** The flag covers all that is unread at the end, however new the error.

**Fix.** The last step reads all such bytes once more, and gives none up until the disk has refused them for 5 minutes. The list also tells pages and tiles from locators now.

A tester, which is a model, then found a worse form on real processes. While the folder could not be listed, the store vouched for nothing, and the flag gave up all of it at once.
No retirement ends in that state now.

**Test.** `TestAbandonDoesNotGiveUpWhatAPassingErrorHides`.

**Cost.** Up to 5 minutes after the last new read error. One that lasts longer, and then passes, cannot be told from a lasting one. The folder is still there.
A peer whose whole folder is gone for good must be stopped, since it does not retire.
