# Echoes could be saved up, to aim more than the certificates' budget

**Found by** a reviewer, which is a model, by reading. It was never released, and needs a stolen notary's key.

A peer forgives one unechoed flight a minute, and also took a flight off its count whenever the echo came. So a thief could draw a flight a minute to its own hosts, keep the echoes, and later send one after each flight that it aimed at others.
After 20 minutes of that, one simulated peer sent 17 flights to third hosts within seconds, where the documented bound is 4. The mean rate, and what one host can be sent, were within their bounds.

**Fix.** An echo gives budget back only within 10 s of its ask. The same run then aims 4 flights.
Taking off each echo what had leaked since was tried first. It passed the tests, but flights that overlap would each be charged for the same leak, so by arithmetic a busy honest peer would soon have refused certificates.

**Test.** `TestEchoesCannotBeSavedUpToAimMoreFlights`.
