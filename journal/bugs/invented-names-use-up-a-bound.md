# Invented names used up every host's bound

Found by a checker (a model) that had not written [the bound](../identities.md), by reading, and then shown in simulation. It was never released.

**How it showed.** 8 hosts put their 32 peers in one sixteenth of the space, among 200 honest hosts. Their copies of that slice added names on every honest host, which ranked before the true peer.
A bridge takes a name that two copies share. After about one survey in 30, no honest peer counted in any slice, so only the liars could be offered items. With 20 peers and no liar among them to take items, a bridge stored nothing.

**Cause.** Who counts is decided over the whole table, from names that nobody had tested. Before the bound, a false slice spoilt only itself.

**Fix.** After each survey, a bridge pings those that count on each host that is past its bound (`Table.VetRivals`). A silent one goes, with its host's unanswered names in that slice, so a survey takes at most 16 more rounds however many names are invented.

**Tests.** `TestInventedNamesKeepNoTruePeerFromCounting`, `TestInventedNamesKeepNoHostFromGettingBlocks`.

**Cost.** Four pings in each survey for a host that is past its bound, and 4.5 s for each round in which one is silent. None in a network that keeps the bound.

**Left.** Peers' tables and `status` do not vet names on other hosts. A peer takes up to a quarter of a copy untested, until its next copy of that slice, and passes over those hosts meanwhile. With 32 liars among 232, a table did not count a given victim 11% of the time, and at worst 4 of 11 victims at once (`invented-names`). Nobody has tried to get a drop that way.
Having such names answer a ping first would close it, at about 6 pings a host for each peer that joins a network of 20 peers a host with a bound of 4. That was not built.
Two liars who are both drawn for a slice can still leave honest peers out of that sixteenth for one survey.
