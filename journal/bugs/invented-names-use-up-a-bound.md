# Invented names used up every host's bound

Found by a checker (a model) that had not written [the bound](../identities.md), by reading, and then shown in simulation. It was never released.

**How it showed.** 8 hosts put their 32 peers in one sixteenth of the space, among 200 honest hosts. Their copies of that slice added names on every honest host, which ranked before the true peer.
A bridge takes a name that two copies share. After about one survey in 30, no honest peer counted in any slice, so only the liars could be offered items. With 20 peers and no liar among them to take items, a bridge stored nothing.

**Cause.** Who counts is decided over the whole table, from names that nobody had tested. Before the bound, a false slice spoilt only itself.

**Fix.** The table ranks only names that have answered. The others fill what is left of a host's bound, first those that counted before. Peers and bridges ping the names that would count if they answered. `status` calls every peer anyway.
A first fix had bridges remove silent names. That left peers' tables without a given victim a ninth of the time, with 32 liars among 232.

**Why not count every name that has not answered.** An owner would then gain by ignoring pings. As it is, no host ever has more than its bound.

**Tests.** `TestInventedNamesKeepNoTruePeerFromCounting`, `TestInventedNamesKeepNoHostFromGettingBlocks`, `TestInventedNamesKeepNoPeerFromCountingInPeersTables`, `TestANameThatHasNeverAnsweredDisplacesNobody`.

**On real processes.** 20 peers on loopback were built to add such names on every host. Three unchanged bridges each settled 10 blocks on 8 hosts or more, in about 10 s. A bridge that was built without its pings settled none in 40 s.

**Cost.** About four pings, once, from each peer to each host that is past its bound. While invented names are in a table, up to 16 a host every 30 s. None in a network that keeps the bound.

**Left.** A peer that is new to a table, on a host whose bound invented names have filled, counts only once it has answered. A client pings nobody for this: it reads from peers past the bound too.
[Liars who are the sources of a slice](liars-fill-a-slice.md) are another matter.
