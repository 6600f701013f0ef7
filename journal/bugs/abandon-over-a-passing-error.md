# `retire --abandon` gave up what a passing read error hid

**Found by** reading, and shown on simulated disks: a file gave errors for 50 s, and the peer retired in that time and listed its blocks as given up.

**Cause.** The flag covers all that is unread at the end, however new the error.

**Fix.** The last step reads all such bytes once more, and gives none up until the disk has refused them for a minute. The list also tells pages and tiles from locators now.

**Test.** `TestAbandonDoesNotGiveUpWhatAPassingErrorHides`.

**Cost.** Up to a minute after the last new read error. One that lasts longer, and then passes, cannot be told from a lasting one. The folder is still there.
