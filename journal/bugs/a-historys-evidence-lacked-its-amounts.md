# A history's evidence lacked the amounts that its author saw

**Found by** a tester (a model). `history --evidence` printed net changes, and `verify` printed the list without them, and without a word.

**Cause.** To keep the file small, the command wrote it without executions, and searched a second time for what it printed.

**Fix.** The command prints from the file that it has written, so author and reader see the same. The readable form's file has the executions. `verify` says when a file has none.

**Cost.** That file takes about 150 KB for each transaction, where it took 2, so its limit of 256 MiB comes at about 1,700 of them. `--json` still writes the small one, and the refusal says so.

**Test.** `cmd/tracewell/testdata/trace/history.txt`.
