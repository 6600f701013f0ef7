# `--compare` called forged files equal

Found by a tester (a model). A false `muxTracer` trace passed with the true one added as `result`. So did a line of `--out` that named another transaction.

**Cause.** What stood beside `result` was the provider's own unless its name was on a list, and the list and its test covered five tracers of thirteen. Of a line's members, only `blockHash` was compared.

**Fix.** The names of all tracers, of their members and of opcodes are differences wherever they do not belong. A line's `target`, `block` and `index` are compared, and its trace must be what its `tracer` gives.
Asking for `jsonrpc` before believing in an envelope would not do: a forger can add that too.

**Tests.** `TestNoTraceHidesBesideATrueOne`, which goes through every tracer, and `TestALineMustNameWhatItHolds`.

**Cost.** A line is traced once more. A provider's own field is a difference if it is all in capitals, or is named `target`, `block` or `tracer` and says something else.
