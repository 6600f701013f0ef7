# Honest holders of much code failed audits

**Found by** a tester, which is a model, on real processes.

**How it showed.** Each of 32 blocks read 1.2 MB of code, and every peer could send 2 Mbit/s. Three audits in four failed, and a retirement had not ended after 7 minutes.

**Cause.** An audit had time for a bundle's listed size at most. That leaves out the code, which is sent too.

**Fix.** An auditor that has the bundle takes its size with code from its own disk. Any other gives time for the bytes that have come, up to 256 KiB beyond those that have passed their checks. A liar could already get that by listing a large size.
Code also counts as a show of speed, where an audit used to read up to six more such bundles.

**Test.** `TestAnAuditHasTimeForABundlesCode`.

**Cost.** One lookup in an index for each contract of an audited bundle. A peer that stalls is found out up to 8 s later.

**What is left.** An auditor whose tally differs from the peer's cannot tell one part of megabytes from junk, and still gives it up on a slow line.
