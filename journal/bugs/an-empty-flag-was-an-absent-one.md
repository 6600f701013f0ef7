# An empty value was taken for a flag that was left out

**Found by** a tester (a model). `verify --compare "$THEIRS"` with the variable unset compared nothing and exited with 0, which means "equal". `--evidence ""` wrote nothing, and exited with 0.

**Cause.** Commands test a flag's text against "". Only required paths were checked. The same held for `--tracer`, `--state`, `--http`, and the node's `--data`, which then kept no chain.

**Fix.** Both programs parse through `cmdline.Parse`, which refuses any flag that is given an empty text. An empty environment variable still means that it is not set.

**Cost.** A script that passes `--state "$DIR"` with no folder must leave the flag out.

**Test.** `cmd/tracewell/testdata/trace/values.txt`.
