# A few hosts could feign an overload

**Found by** reading. `TestManyIdentitiesOfOneHostCannotFeignAnOverload` repeats it.

A peer's lateness was the median over the identities that it pings. An owner of most of those could delay its pongs by a second. The peer then took the network for overloaded, and held no audit that timed out against anyone.

**Fix.** Each host has one value in the median: that of its latest pong. An owner of most of a peer's neighbouring hosts can still do it.
