# One liar in an early round hid an opened port

**Found by** repeating `TestAPeerThatCallsEveryoneNoticesItsOpenedPort`, which passed its 8 minutes in 3 of 667 runs.

**Cause.** A peer that was shut needed most dials to arrive in each of five rounds. The first round has one dial and the second two, so one liar in either ended the run, and the next began 45 s later.
With 2 liars among 11 hosts, about half of the runs end so by my estimate, and ten in a row fill 8 minutes.

**Fix.** `verdict.reopen` sums the dials of the run. It now ends early only if the first relay lies, or both of the next two: about one run in five. It still takes more than a quarter of the hosts to get through, so liars alone cannot open a shut peer.

**Measured.** In 40 runs among two liars, the wait was over 2 minutes in 7 before, and 410 s at worst. With the fix it was so in 1, and 173 s at worst. That is too few runs to show a failure in 200 either way.

**Test:** `TestOneLiarInAnEarlyRoundDoesNotHideAnOpenedPort`, in `internal/overlay/reach`.
