# One linked data file stopped a peer

**Found by** a model that tested as an operator would: it moved one data file to another disk, and left a link.

**Cause.** A folder is opened with `os.Root`, which refuses a link that leads out of it. The start took that error for one of the whole folder.

**Fix.** Such a link stands for a file that may not be opened: its size is known, its items are *unread*, repair replaces them, and the status says what to do.
Following the link was the other choice. It would let whoever can write to the folder have the peer change any file, and the other disk's room would not be counted.
A link whose target is missing still stops the start, now with advice: with no size, an unmounted disk cannot be told from an empty file.

**Test.** `TestALinkToAnotherDiskDoesNotPassForNoFile`.
