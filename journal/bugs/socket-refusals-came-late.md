# Over a WebSocket, refusals came after 15, 22 and 30 s

**Found by** a tester (a model), who asked for 64 receipts at once while the peers were out of reach. By HTTP all were refused within 8 s.

**Cause.** A socket answers 16 messages at once, and did not read the next until one had ended. Its timeout began only then. Pings were not read either.

**Fix.** Messages are read into a queue of 64 KiB, about 170 usual calls, and their time runs there. To date a message from when the window filled would need no queue, but a caller that always keeps it full would soon have no time for any call.

**Cost.** Up to 16 MB for all sockets. A burst that takes over 7.5 s to serve now has its last calls refused, as by HTTP. Behind a full queue, or behind a waiting message of over 4 KiB, a call's time still begins when it is read.

**Test.** `TestASocketsCallsAreRefusedInTimeHoweverManyAreOpen`.
