# A builder gave up an honest partner

**Found by** a developer, which was a model, in half of the full test, where four bridges logged that a partner's samples had failed. They then placed that team's share themselves.

**Cause,** as far as a test shows; those four were not traced. Samples of a team's excuses were drawn with replacement. If a few lots had one wrongly excused peer, that could refute the team three times.

**Fix.** Each peer refutes a parcel's team once.

**Test.** `TestTwoMistakesDoNotFailATeam`, in `internal/bridge`.
