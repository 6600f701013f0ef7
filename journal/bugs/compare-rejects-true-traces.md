# `--compare` said that true traces differ

Found by two testers (models). The archive's own traces differed under `onlyTopCall`, `convertParityErrors`, `limit`, `disableCode`,
`disableStorage` and `includeEmpty`. So did every answer of `trace_transaction` and `trace_block`, and `opcountTracer`'s could not be read.

**Cause.** Only six tracers and six options were taken from a trace's shape.

**Fix.** Every tracer and option is, and Parity's lists too. An option that leaves a whole kind of thing out is taken only if the claim has none of
that kind, and the report lists it under "Not compared". So a trace with no inner calls at all exits 0, with that line; `--tracer` insists on them.

**Test.** `TestTrueTracesAreEqualUnderEveryTracerAndOption` runs every combination of options on random programs.

**Not done, on purpose.** An empty `{}` is true under some tracer for nearly every transaction, and a longer `ignoredOpcodes` looks just like a
hidden opcode. Guessing either would pass lies, so they must be named, and the error says how.
