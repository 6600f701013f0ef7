# A peer counted its own host twice

**Found by** two testers, which are models, on real processes.

**How it showed.** With the default `--listen`, and several peers on each host, repair stopped with shards on 7 hosts. With 4 hosts left,
peers reported 5 copies and said that all was well.

**Cause.** The planner took its own host once, from the socket's address, which by default is the unspecified one. So another peer on the same host
passed for a second host. The lab always names an address.

**Fix.** Each plan is told the address that membership has found, and takes the host from that by the table's rule. A change of address
drops what was worked out from the old one. It costs nothing.

**Test.** `TestAPeerThatListensOnEveryAddressCountsItsHostOnce`, in `internal/replica/repair`.
