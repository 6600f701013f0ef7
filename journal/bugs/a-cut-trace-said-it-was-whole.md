# On Ethereum, a trace that was cut short could say that it was whole, and pass

**Found by** a tester (a model). It took the last 13 steps, with an `SSTORE` and a `CALL`, off geth's trace, and added `"truncated": false`. `verify --compare` exited with 0, and did not name that field.
Its only sign was "steps past the limit", though the reader had named no limit.

**Cause.** [A limit is inferred](comparing-accused-geth.md) from any missing last steps, and the verified trace then had no `truncated`, which equals `false`.

**Fix.** A trace that has `truncated` is taken at its word, so this one differs at its first missing step. Where a limit is inferred, the report says that the other trace is cut short, and how many steps it has.

A cut trace with no such field still exits with 0, since it has the very bytes that geth gives under a limit. `--tracer structLogger` insists on every step.

**Test.** `TestATraceThatIsCutShortCannotSayThatItIsWhole`.
