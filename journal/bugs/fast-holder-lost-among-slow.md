# A fetch lost the one fast holder among many slow ones

**Found by** repeated runs of `TestSlowHoldersDoNotPassForASlowLine`, which missed its 10 s in 2 of about 1,550. Only simulation has shown it.

**Cause.** There were two. When the line seemed full, the planner ended the races and took each loser's peak for its sender's speed, for the rest of the fetch.
A read that had just begun, or that the client itself held back, so marked the fast holder as sending a few kB a second, or one byte.
And once a reply proves very long, all reads start again with named blobs. The planner then forgot who had brought that reply, and raced some forty holders to find it again.

**Fix.** Only a read that has run for a whole spell, and is not held back, marks its sender. The holder whose reply proved very long counts as having delivered.

Keeping a held read's peak did not help, and a cap on the copies of a read made it worse. With the second change alone, the item with much code still failed once in 518.

**Cost.** A slow holder whose read was cut early may be tried once more. One that sends 256 KiB and then stalls is asked first after the restart, as one that has finished a part always was.
In 1,455 runs, the long part took at most 3.7 s, and much code 8.1 s. Many slow replies can still lower the pace of the client's downlink, and a fast one then waits its turn among them.

**Tests.** `TestOnlyAReadThatHadItsChanceMarksItsSenderAsSlow` and `TestARestartGoesBackToTheHolderThatLed`, in `internal/overlay/fetch/plan`.
