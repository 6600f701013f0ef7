# One Otterscan search took a gateway to 800 MB

**Found by** a tester (a model), with a page of 300 transactions that each touched 2.4 MB of code.

**Cause.** A search lends an execution, and stops counting its block once the match has been yielded. The page kept every execution, and so the code.

**Fix.** A page keeps only each transaction and its receipt. The gateway's peak is 340 MB, as for `trace_filter` over the same blocks.

**Left.** `tracewell history --last` keeps its executions too, to show their net changes. Its user chooses how many.

**Test.** `TestAPageOfOtterscanKeepsNoCode`.
