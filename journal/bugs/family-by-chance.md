# A peer with both families took IPv6 by chance

Found by a tester (a model). Up to six of eight did, even with `--listen 0.0.0.0:7847`, and a bridge with only IPv4 stored nothing.

**Cause.** The first address that a relay saw was kept. And Go opens both families for 0.0.0.0 unless it is asked for IPv4.

**Fix.** That address opens IPv4 alone. A peer that is reachable over IPv6 tries IPv4, and moves if it is reachable there. Trying IPv4 first was dropped: its misses would count against a peer that only IPv6 reaches. It costs such a peer four dials in 10 minutes.

**Test.** `TestAPeerWithBothFamiliesTakesIPv4IfItIsReachableThere`, `TestASocketOnAllOfIPv4HasNoIPv6`.

**Second try.** Another model tester had one volunteer on IPv4 draw a whole IPv6 network after it, away from its bridge. A peer stays on IPv6 if no bootstrap address is IPv4: `TestOnePeerOnIPv4MovesNoNetworkOfIPv6`.
