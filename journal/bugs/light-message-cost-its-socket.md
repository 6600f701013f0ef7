# Over a WebSocket, a call of 40 KB counted as heavy, and its refusal closed the socket

**Found by** a tester (a model), beside 20 callers of heavy traces. Waits reached 7.3 s, and all six sockets were closed.

**Cause.** A message announces no length, so past 32 KiB it was charged 50 MB. One that was not read had no ID to refuse.

**Fix.** A message is read up to 260 KiB first, and then charged by its length. One that gets no memory is read to its end, and refused by the ID at either end of it. Growing in steps was tried, and failed `TestLongBodiesShareBoundedRoom`: stalled senders each held a part, and a whole body was refused.

**Cost.** A message of over 4 KiB takes 260 KiB for a moment. A longer one than that, and a chunked HTTP body of over 32 KiB, still wait as heavy ones. A batch that gets no memory still closes its socket.

**Test.** `TestASocketsLongCallCostsItsLengthAndNeverTheSocket` and `TestALongCallsIDIsFoundAtEitherEnd`.
