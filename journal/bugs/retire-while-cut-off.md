# A peer whose line was down took its own site for the network

**Found by** a tester, which is a model, on real processes.

**How it showed.** Two of 15 peers shared a host, and lost their line. After two minutes one retired on the other's proof alone.

**Cause.** In a small network a retiring peer makes do with all the hosts that there are. It counted those in its table, which drops silent peers after 90 s, and it counted its own.

**Fix.** A peer remembers the most other hosts that it has heard at once, in the file `hosts`, and needs 5 of them or all. It waits while over two thirds are silent, and says why.

Nothing tells a dead host from one behind a dead line, so only time can lower that count: a day. That would hold up a small network whose peers retire one after another.
So a retiring peer says farewell to its partners, who then stop counting it. That also lets several peers of a small network retire together, which used to wait for each other for ever.

The first form kept only a count. A second tester found that a peer which was down during another's farewell then waited a day.
So the file lists the hosts, and the answer to a farewell names those whose farewells the partner has heard. Half of the hosts that answer must agree.

Two designs lost. The address book has no times, so a peer that left last year would count. Going by a majority lets 4 of 7 hosts take themselves for the network.

**Cost.** A new request, and a new file. Where hosts have died and under 5 others are left, or under a third, `retire` waits a day unless more peers join.
A folder of the last release has no count until the peer has run with its line up.

**Tests.** `TestANetworkIsNotSmallBecauseALineIsDown`, `TestAHostOfItsOwnIsNotEnoughToRetire`, `TestAPeerThatHasMissedFarewellsRetires` and `TestPeersOfASmallNetworkRetireTogether`, in `internal/replica/repair`.
