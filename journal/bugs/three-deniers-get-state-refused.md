# Three holders that denied their pages got state refused

**Found by** a tester, which is a model, with a changed build as the deniers.

**How it showed.** 20 of 20 balances were refused at once, though five honest holders had everything.

**Cause.** Three well-formed denials passed for a lost page, and the nearest three were always asked. Proved rows had the same limit.

**Fix.** A read that has given up [starts again, thoroughly](../thorough-state-reads.md), and asks every holder. If none has enough alone, it gathers proved rows from all.

**Test.** `TestPagesAreLostOnlyIfEveryHolderLacksThem`.

**Cost.** About three round trips for each denier that is nearer than the first honest holder. A denial is no lie, so the next read pays again.
