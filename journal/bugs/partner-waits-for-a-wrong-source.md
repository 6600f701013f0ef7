# A partner with a mistyped source never exited

**Found by** a tester, which is a model, on real processes, in 3 runs of 3. On a first start, a bridge should exit with 1 if its source does not answer for 10 s. One with partners waited for good.

**Cause.** It took an empty history for a first start, and another partner's parcel had brought the history.

**Fix.** For a bridge with partners, it is also a first start while its progress has no final block. Only its source's answer records one.

**Test.** `TestAPartnerGivesUpOnlyOnASourceThatHasNeverAnswered`, in `internal/bridge`.

**Cost.** A partner whose progress file is lost exits if its source is down when it restarts.

**Open.** With no attesters a bridge asks its source for no checkpoint, so one that has the history from a partner still waits, with a warning, at its first block.
`TestAPartnerWithNoAttestersGivesUpOnASourceThatHasNeverAnswered`, with the tag `open`, shows it. A first start could ask the source for one header's hash. That was not tried.
