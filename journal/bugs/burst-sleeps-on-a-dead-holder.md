# A burst of traces slept on dead holders

**Found by** a tester, which was a model. With a tenth of the peers dead, one client traced 1,500 blocks side by side. 20 to 39% were refused, on an idle line.

**Cause.** A reply could be 10 ms later for each fetch in hand, with no bound: 15 s here. The timer was set during the burst, and nothing woke a fetch when the others ended.

**Fix.** 50 fetches count at most. [The rota](../a-rota-beside-the-window.md) goes by the clock alone.

**Test.** `TestAReadEndsWithinFiveSecondsOfAHolderServing`, in `internal/overlay/fetch/plan`. A quarter of its worlds have 1,500 fetches in hand.

**Cost.** A large burst on a slow line turns to other holders sooner, after 0.5 s.
