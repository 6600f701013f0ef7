# Copies of one folder all said `serving`

**Found by** a tester (a model), on real processes: three peers with one `identity` each said that all was well, and the network counted one.

**Cause.** Tables hold one address for an identity, and a peer drops whatever it hears of its own.

**Fix.** Every 30 s a reachable peer asks one neighbour where it has that identity. If that is elsewhere, and a peer with its key says there that strangers reach it, its state is `duplicate`,
with that address and what to do. It does not take a new key by itself: it cannot tell which of the two is the copy.

**Test.** `TestAPeerFindsAnotherWithItsIdentity`, which failed without the search.

**Cost.** One small request in 30 s. The copy that every neighbour lists goes on saying `serving`, which is true of it.
