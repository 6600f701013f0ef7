# A closed Go client blamed the peers

**Found by** a tester (a model), with a program of its own against real peers.

**How it showed.** A request during or after `Close` waited 10 s, and was then `unavailable`: "0 of the 8 peers asked have answered". Callers are told to retry that.

**Cause.** `Close` closed the socket, and requests took that for silence.

**Fix.** `Close` cancels them. Their error says that the client is closed, and matches `context.Canceled`, so callers meet no new kind of error.

The tester also noted that `WriteJSON` past its deadline gives no `Refusal`. That is as it must be, since a refusal promises that nothing was written. The manual now says so.

**Cost.** A closed client no longer gives the blocks that it remembers.

**Test.** `TestClosingAClientEndsItsRequests`.
