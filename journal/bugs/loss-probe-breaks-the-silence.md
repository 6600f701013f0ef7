# The probe for losses broke a restarted peer's silence

Found by the full test run, before any release had it. A peer that had restarted behind a router still had no verdict after 200 s.

**Rate.** It looked like a rare failure, but came in every repeat. On 1f05e1b9, 239 of 239 passed.

**Cause.** A peer that was unreachable keeps silent for 130 s after a restart, so that its router forgets its old partners. A minute after the start,
the watch for losses read the chain's first and last blocks from others, and so called eight of the ten other hosts. Two strangers were left.
Two liars could explain their misses, so the check rested for another 130 s.

**Wrong guesses.** The changes to the key of a peer with IPv4 and IPv6, to the pings after a partition and to the attester's poll had no part in it.
A log of each first datagram to a host showed the calls at exactly one minute.

**Fix.** The probe waits for the first look that follows the first verdict.

**Cost.** A peer with no verdict after a minute probes up to two minutes after it gets one.

**Test.** `TestAPeerBehindARouterTakesNothingEvenAfterARestart`, unchanged.

With the fix, that test still failed once in about 800 runs, for [another reason](two-relays-arranged-every-miss.md).
