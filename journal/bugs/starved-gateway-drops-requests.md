# A starved gateway dropped requests, and gave one request another's error

**Found by** a reviewer (a model), with `MODE=overload late_refusals.py`: a fifth of a core, and 400 or 600 new connections a second.

## Connections closed with no answer

In 7 runs of 9, from 1 to 253 callers who had sent their requests at once got nothing.

**Cause.** A full lobby closes a connection that has owed bytes for a second, if a read of it is waiting. Once a body has come, `net/http` starts a read of its own, to notice a hang-up. The lobby learnt of the body only under its lock, which a starved goroutine can wait seconds for. Meanwhile that read passed for a silent caller. So did it between the handler's end and the answer's flush.

**Fix.** A connection notes, with no lock, that its request is in hand. Until the next is due, only a blocked write counts against it. Four runs then lost none. Their refusals still took up to 9.6 s.

**Test.** `TestACallerIsNotClosedWhileTheServerHasYetToAnswerIt`.

## An error that was no refusal

Two earlier runs each had one HTTP 200 that was neither a result nor a refusal. The script kept only the headers, and nine more runs did not repeat it. It prints the body now. This is the one path to such an answer that reading the code showed, so it is likely, and not proved, to be the same.

**Cause.** Requests for one block share a fetch, which the one with the latest deadline pays for. The server ends a request 150 ms after its deadline or its hang-up, even if its goroutine has not yet left the fetch. That ended the fetch's task too. If that was waiting at the door, another request was answered `the request has ended`, with no reason, even with time left.

**Fix.** A request with time left starts another fetch. One with none is refused as `unavailable`.

**Test.** `TestTheEndOfAnotherRequestIsNoAnswer`.
