# A filter with no accounts picked every log, and one with no range blamed `accounts`

**Found by** a tester (a model), who wrote a wallet. In Go, a wallet with no accounts yet got every log. `tracewell_getEvidence` answered a filter with no range with `unknown field "accounts"`.

**Cause.** A filter was one of logs whenever it was nothing else. The gateway knew a filter only by `toBlock`, and read anything else as a question about state.

**Fix.** In Go, an empty list of accounts is an error. A nil one still picks every log, and the type's comment now says so.
The first fix refused every filter with no condition, since a slice to which nothing was appended is nil. That broke the released way to ask for every log, which three of our own programs used, so it was taken back.
The gateway knows a filter by any field that only filters have, and names a missing range or an empty `accounts`.

**Tests.** `TestAnEmptyListOfAccountsDoesNotPickEveryLog`, and two calls in the gateway's table of errors.
