# A client never asked a live holder that it knew

**Found by** a tester, which was a model. Of 60 peers one was left, with a dozen blocks. A quarter to a half of those were refused try after try, and it was sent no packet.

**Cause.** While nobody answered, a search gave up one peer in 1.6 s, and half of those turns went to its own tests of the line. It never reached the ninth to eleventh copies.

**Fix.** [The rota](../a-rota-beside-the-window.md) asks the nearest 16 within 3.5 s.

**Test.** `TestAReadEndsWithinFiveSecondsOfAHolderServing`, in `internal/overlay/fetch/plan`.
