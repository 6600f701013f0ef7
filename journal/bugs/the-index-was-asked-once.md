# An unknown hash was refused, though its proof came in time

**Found by** [the outside check](../last-outside-check.md). Just after a partition began, a gateway refused an unknown hash after 7.5 s. The pages of the newest blocks had been stored about 4.5 s into that wait.

**Cause.** A proof of absence needs the pages of the newest block that the client knows, and a checkpoint can reach the peers before them. The search of the index then failed, and was never repeated.
Meanwhile one silent peer kept the search for the locator open until the deadline. In a simulation with one dead peer of 16 and pages that came 1 to 5 s late, all 24 requests waited 10 s and were refused.
The record does not show which search failed when, so this cause is inferred from its times and from that simulation.

**Fix.** Once the network is known to have an index, the client searches it again after each second's pause, for as long as the locator's search lasts. Those 24 requests are then answered in 2.5 to 7.1 s.
If every holder denies the locator, the request still ends at once, as `unavailable`.

**Wrong guess.** That the 70% of peers that had just fallen silent made each step too slow. The same gateway answered reads and calls in 0.1 s meanwhile.

**Test.** `TestPagesThatArriveDuringASearchProveAbsence`.
