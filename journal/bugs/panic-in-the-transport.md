# A panic in the transport would have ended a gateway

- **Found by:** a tester (a model), as a lead from reading. No packet is known that causes one, so it never showed on a real process.
- **Cause:** the goroutine that receives packets, and each call's timers, belong to no request. Nothing caught a panic there, though they handle bytes from untrusted peers. Nor in a gateway's first lookup.
- **Fix:** each way into a call defers `Stream.confine`, which ends that call with the panic as its error, and logs it, once a minute at most. The fetch asks another holder. `Client.Join` logs one too.
- **Not covered, on purpose:** the timers of the budget and of the downlink. They work on state that all requests share, and a restart is the only safe way on from a bug there.
- **Test:** `TestAPanicInTheBackgroundEndsOnlyItsCall`, whose socket panics in a send. Without the fix the test's process dies.
- **Cost:** one deferred call for each packet.
