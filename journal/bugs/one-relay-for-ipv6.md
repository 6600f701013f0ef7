# A peer whose IPv6 was open stayed unreachable for over 5 minutes

**Found by** a full run of CI, in which `TestAPeerWithBothFamiliesHasNoFindingBeforeItHasTriedIPv4` failed. It failed 26 of 416 repeats. Each time, a peer with IPv4 closed and IPv6 open was still `unreachable`.
Without the change that this test came with, 12 of 187 runs showed the same, so the fault is older.

**Cause.** A trial of IPv6 asked one relay, and the next trial came minutes later. That relay's dialers were probably all known to the peer, and so proved nothing. I did not trace the dials.

**Wrong guess.** That the peer was reachable, and only the new flag `compared` was stale. Mending that changed nothing.

**Fix.** While it is unreachable, the trial goes on to the other relays that it has drawn. The unchanged test then passed 483 of 483.

**Cost.** An unreachable peer that has a global IPv6 address asks a few relays in each trial, where it asked one.
