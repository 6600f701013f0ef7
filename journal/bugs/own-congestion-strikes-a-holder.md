# An auditor's own congestion strikes an honest holder

**Found by** a developer, which is a model, [by reading](feigned-overload.md). **It is open.**

**How it shows.** A peer whose own line has a short queue excuses four late audits in a row, and counts the next against the holder. That costs one needless copy. It has not been seen on real processes.

**Tried.** With no limit on those excuses, the tests of drippers and of feigned overloads still pass. It was not kept: a peer whose line is always strained would then never replace a staller, and a false copy is worse than a needless one.
A cure must compare the holder with others that were audited over the same line meanwhile.

**Test.** `TestAuditsThatAreLateOnAStrainedLineNeverFailAHolder`, under the tag `open`.
