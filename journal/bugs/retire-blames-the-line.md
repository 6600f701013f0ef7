# A retiring peer blamed its line for one silent holder

**Found by** a tester, which was a model, on real processes. With 22 of 23 hosts answering, `retire` said that too few did. The manual's advice for that removes a guard.

**Cause.** One flag stood for two things that forbid making do with under eight hosts: a place that is kept for 45 s, and a silent network.

**Fix.** They are two. Both still forbid it, and only the second is given as the reason. It costs nothing.

**Test.** `TestOneSilentHolderIsNotTakenForALineThatIsDown`.
