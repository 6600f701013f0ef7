# A provider refused the balance that its file proved

**Found by** a tester, which is a model, on real processes. A file from `tracewell state` answered `eth_getAccountInfo`, and not `eth_getBalance`.

**Cause.** The file was used only for the very same question.

**Fix.** It also answers any account or slot that it proves, at its block. That includes those that a call has read.

**Test.** `TestAnAccountsFileAnswersAllThatItProves`, which failed without the fix.

**Cost.** None known.
