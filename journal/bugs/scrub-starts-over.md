# A peer that restarted often never scrubbed its later files

**Found by** a tester, which is a model, on real processes.

**How it showed.** A peer with 124 MB was restarted every minute. A bad bit in its last file of locators was not found in seven runs. A pass over 20 GB takes 21 hours, so a machine that is off each night is in the same case.

**Cause.** The scrub's place was only in memory.

**Fix.** The file `scrubbed` keeps it. It is written every 16 MiB and at a stop, and removed when a pass ends.

**Rejected.** To begin at a random place. That needs no file, but bounds no wait, and a random table would never get to the end of a very long one.

**Test.** `TestAScrubGoesOnAfterACrash`.

**Cost.** One small write a minute during a pass. Damage that comes to an early file while the peer is stopped now waits for the next pass.
