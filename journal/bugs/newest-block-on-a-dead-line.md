# A gateway whose line was down took a gigabyte for `latest`

**Found by** a tester, which was a model, on real processes. 400 callers each sent 16 requests for the newest block while no peer answered. The gateway took up to 956 MB.

**Cause.** Each request asked the peers by itself, with up to 12 more calls every second. No budget counted those.

**Fix.** A client has at most four polls under way, and further callers share the next (`light/polls.go`). A caller only ever gets a poll that began after it asked, since an older one could call a block too recent that is not.
A poll goes on while any of its callers waits.

**Rejected.** A lock that callers hold in turn. In a long queue the first has always nearly run out of time, so no poll would live to hear an answer.

**Tests.** `TestManyCallersAskADeadNetworkLittleForItsNewestBlock`, in which 500 callers sent 326,007 packets without the fix. `TestNoCallerIsToldANewestBlockFromBeforeItAsked` guards the sharing, and passed before too.

The same load on real processes then took 148 MB, and its control 152.

**Cost.** With over four callers at once, one may wait a round trip longer. A batch of `latest` is 20 to 45% slower: at 0.6 s away, 71 of 100 entries were in time, where all had been. A limit of 16 polls failed the test above.
