# `anchor` left too few peers, and the network stored no more blocks

**Found by** a tester (a model), on real processes, in two forms.

1. Four hosts ran one peer, and three ran four small ones. `anchor` chose one to a host, the three peers that still counted filled up, and new blocks stayed on four hosts. No step went back.
2. The second run went ahead with four anchored hosts of five, and a block needs five.

**Cause.** The command changed who counts without asking whether those who are left are enough. It took the median of peers a host, and three quarters of any number.

**Fix.** One rule for both runs: a change must leave three quarters of the hosts as they are, and at least five. The first run takes the fewest positions that meet it, refuses a lower `--peers-per-host`, and says how many hosts run more.
`--peers-per-host` raises the number at any later time, which keeps every key valid. That is the way back for a network that this has already stopped.
Only peers that answer a ping are counted, since tables also name the dead and the invented.

**Rejected.** The most that any host runs would keep every peer, but one liar could then force four positions on all. In [the model](../anchoring.md), that gives 8 hosts among 200 five shards a year.
Adding up the peers' room is exact only for today's chain: the tester's network filled up as its chain grew.

**Cost.** Mixed networks get more positions than before. Up to a quarter of the hosts can still lose peers, and if most of the room is there, the operator must raise the number.

**Test.** `TestAnchorLeavesEnoughHostsAsTheyAre`.
