# A survey waited out one silent peer

**Found by** a tester, which was a model. With 53 of 530 peers paused, a bridge's first block took 7 to 18 s, against 6 to 8 before surveys asked outside each slice.

**Cause.** When two members of a slice agree, one call goes to a peer outside it. A round of one call was never raced, to spare members, who copy all the time. So a silent peer cost its call's whole timeout, and with 16 slices one is usual.

**Fix.** That call is raced after 2 s, like a survey's others. The tester's case was not run again.

**Test.** `TestASurveyDoesNotWaitOutASilentSourceOutsideItsSlice`, in `internal/overlay/routing`.

**Cost.** Two more copies of a slice whose third takes over 2 s.
