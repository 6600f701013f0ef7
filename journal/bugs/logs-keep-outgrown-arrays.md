# Calls that log took a gateway to 840 MB

**Found by** a tester, which is a model, on real processes.

**Cause.** Logs' data was appended to one slice, and each log kept the array of its moment alive. The meter counted only the last array, a fifth of the sum. Topics had the same fault.

**Fix.** Both come from chunks that are never copied, and all chunks are counted. The same loads now peak at 351 and 319 MB.

**Test.** `TestARunHoldsLittleAndSaysHowMuch`. **Cost.** None is known.
