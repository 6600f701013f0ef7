# A batch starves itself when its line slows

**Found by** a tester, which is a model, on real processes. The line fell from 50 to 3 Mbit/s, and 25 and 85 of 170 stored blocks were refused. With `--parallel 3`, none was.

**Cause,** by reading. The throttle gains a slot for each quick fetch, and drops one for every four slow ones. A second try needs another slow fetch to have been delivered.

**Fix.** A fetch that runs out of time beside three slow ones or more takes its slot away, and waits for another. It is tried again for as long as the slots have halved since its last try.

**Test.** `TestABatchLosesNothingWhenItsLineSlows`. Without the fix it lost over 50 blocks of 190. A first form counted slots and not fetches, and so retried a missing block on an idle line; an older test showed that.

**Cost.** In a wide run, a block that no peer has takes two timeouts, and costs one slot.

**Later.** A new tester (a model) found that unknown hashes near a dead peer passed for a full line: a list took 85 s, and not 33. They now move no slot. The test is `TestUnknownHashesTakeNoSlotsAndNoSecondTry`, which failed before.
That list still takes 80 s, since such a hash is now searched for until its deadline.

## With no fault at all

**Found by** another tester (a model), on real processes, in three ways.

| how it showed | cause |
| --- | --- |
| At 8 Mbit/s, 9 to 11 of 24 blocks of 1 MB were refused at the end of a range | Only 24 of 64 slots were in use, so shedding those left 40, and all 24 tried again together |
| The blocks of hashes that were found late were refused | They were fetched outside the throttle, with one try |
| At 1 Mbit/s, ordinary blocks were refused that come alone | The throttle never goes below three |

**Fix.** A fetch that runs out of time in a crowd also takes away the idle slots. If any part of any block came slowly meanwhile, it gets a last try with the line to itself. Late hashes go through the throttle like any other.
To go by its own parts alone was tried first. At 700 kbit/s, 2 of 30 blocks then had none and were refused.

**Test.** `TestNoBlockIsLostThatWouldComeAlone`, which failed before. The tester's three scripts pass, in one run each.

**Cost.** On a full line, a lost block holds up the whole run for one more timeout.

**Left.** If three fetches fill a line and not even one head comes in a whole timeout, they pass for lost. At 700 kbit/s the last form passed four runs of four; one that counted only late parts lost two blocks in one run of four.
