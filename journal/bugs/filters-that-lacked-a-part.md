# A filter with no accounts picked every log, and one with no range blamed `accounts`

**Found by** a tester (a model), who wrote a wallet. In Go, a wallet with no accounts yet got every log. `tracewell_getEvidence` answered a filter with no range with `unknown field "accounts"`.

**Cause.** A filter was one of logs whenever it was nothing else. The gateway knew a filter only by `toBlock`, and read anything else as a question about state.

**Fix.** In Go, a filter with no condition is an error, and `Addresses: []Address{}` picks every log. Refusing only an empty slice that is not nil would have missed the usual case, a slice to which nothing was appended.
The gateway knows a filter by any field that only filters have, and names a missing range or an empty `accounts`.

**Cost.** A Go program that searched for every log with a bare range gets an error that says what to add.

**Tests.** `TestAnEmptyListOfAccountsDoesNotPickEveryLog`, and two calls in the gateway's table of errors.
