# A range with a stalled reader had no bound on bytes

A lead from a tester (a model), which a test confirmed.

**Cause.** Up to four times `--parallel` blocks waited for their lines, whatever their size: 256 of the largest by default.

**Fix.** No fetch starts while 64 MB wait. Those under way still end.

**Test.** `TestAStalledReaderStopsTheFetching`.
