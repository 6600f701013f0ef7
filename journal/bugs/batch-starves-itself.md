# A batch starves itself when its line slows

**Found by** a tester, which is a model, on real processes. The line fell from 50 to 3 Mbit/s, and 25 and 85 of 170 stored blocks were refused. With `--parallel 3`, none was.

**Cause,** by reading. The throttle gains a slot for each quick fetch, and drops one for every four slow ones. A second try needs another slow fetch to have been delivered.

**Fix.** A fetch that runs out of time beside three slow ones or more takes its slot away, and waits for another. It is tried again for as long as the slots have halved since its last try.

**Test.** `TestABatchLosesNothingWhenItsLineSlows`. Without the fix it lost over 50 blocks of 190. A first form counted slots and not fetches, and so retried a missing block on an idle line; an older test showed that.

**Cost.** In a wide run, a block that no peer has takes two timeouts, and costs one slot.

**Later.** A new tester (a model) found that unknown hashes near a dead peer passed for a full line: a list took 85 s, and not 33. They now move no slot. The test is `TestUnknownHashesTakeNoSlotsAndNoSecondTry`, which failed before.
That list still takes 80 s, since such a hash is now searched for until its deadline.
