# A peer that restarted often never scrubbed its later files

**Found by** a tester, which is a model, on real processes.

**How it showed.** A peer with 124 MB was restarted every minute. A bad bit in its last file of locators was not found in seven runs. A pass over 20 GB takes 21 hours, so a machine that is off each night is in the same case.

**Cause.** The scrub's place was only in memory.

**Fix.** The file `scrubbed` keeps it. It is written every 16 MiB and at a stop, and removed when a pass ends.

**Rejected.** To begin at a random place. That needs no file, but bounds no wait, and a random table would never get to the end of a very long one.

**A fault that the fix brought.** Damage that came to an early file while the peer was stopped now waited for the next pass. Another tester's case showed it: 321 s on 7 copies, where it had been 60.
A start therefore also checks the first 128 MiB, as it always did, beside the pass that it goes on with.

**Tests.** `TestAScrubGoesOnAfterACrash` and `TestAStartLooksAtTheFilesThatItsScrubHasPassed`.

**Cost.** One small write a minute during a pass. A start in the middle of one reads twice as much for a minute.
