# `status` counted no copy of a holder that needed over 13 s for one part

**Found by** reading the project's own records.

**Cause.** A census used repair's audit, which gives unchecked bytes only 256 KiB of credit, so that junk cannot keep one of a peer's few audits busy.

**Fix.** A census has no such shortage, and now waits for as long as 32 KiB come in each second.

**Test.** `TestASlowHolderOfALongPartIsACopy`. It replaces an expected failure that asked the same of repair's audit, which `TestAListedSizeBuysNoTime` forbids: until its end a long part cannot be told from junk.
There the error is on the safe side. A peer that lacks the item does not count that copy, and so makes more.

**Cost.** A liar that sends 15 MB of junk at that speed delays a census by 8 minutes.
