# Honest holders of much code failed audits

**Found by** a tester, which is a model, on real processes.

**How it showed.** Each of 32 blocks read 1.2 MB of code, and every peer could send 2 Mbit/s. Three audits in four failed, and a retirement had not ended after 7 minutes.

**Cause.** An audit had time for a bundle's listed size at most. That leaves out the code, which is sent too.

**Fix.** An auditor that has the bundle takes its size with code from its own disk. Any other gives time for the bytes that have come, up to 256 KiB beyond those that have passed their checks. A liar could already get that by listing a large size.
Code also counts as a show of speed, where an audit used to read up to six more such bundles.

**Test.** `TestAnAuditHasTimeForABundlesCode`.

**Cost.** One lookup in an index for each contract of an audited bundle. A peer that stalls is found out up to 8 s later.

**What is left.** An auditor whose tally differs from the peer's cannot tell one part of megabytes from junk, and still gives it up on a slow line.

## The retirement was still slow

It took 226 s in a traced run, and up to 7 minutes in others. A proof read such a bundle from all seven holders at once, but a peer has only one large item in hand. The other reads were begun and thrown away, until they gave up after a minute.
One that was turned away was read whole as upkeep, and then again by the next proof.

**Fix.** Proofs' samples share 2 MiB, so one of over a megabyte is read alone, and is asked for again before it is read as upkeep. Two runs then took 181 and 187 s, and the one that was traced repeated no proof. Half of that is the first audits after the restart.

**Still left.** About one audit in ten fails there, while all eight peers make their first audits of each other on full lines. Nearly all are the fifth "busy" in a row, from the holder or from the auditor's own turn. The peer that was watched counted no holder as failing.
To queue audits as proofs now do was rejected: one slow holder could then delay the audits on which a rescue waits.
