# An auditor with a large item in hand blamed the peer that it audited

**Found by** a tester, which is a model, from reading the code. It was shown in a simulation, and not on real processes.

**Cause.** A peer has one large item in memory at a time. An audit that needed a second ended at once, as if the audited peer were busy. Five of those in a row, within seconds, were a strike.

**Fix.** The audit waits for its turn, for a minute at most, and reads again.

Not to count such an audit at all would be simpler. But then a peer that kept its auditor's turn taken, by writing to it, could never fail.

**Cost.** The wait takes one of the auditor's places for audits. An auditor whose turn is taken for five such audits on end still gives a strike.

**Test.** `TestAnAuditWaitsForTheAuditorsOwnLargeItem`, in `internal/replica/audit`.
