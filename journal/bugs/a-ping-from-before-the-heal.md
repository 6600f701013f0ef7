# A neighbour stayed missing for a round after a partition had healed

**Found by** CI: `TestAPartitionMultipliesNoPackets` failed once with "still misses 2 neighbours", and a whole piece of work was refused for it. A model that studied the failure traced it.

**Cause.** When one lost peer comes back, `roster.markLive` pings the other lost ones, but skipped any whose ping was on its way. A ping of a silent peer is not repeated, so one that had left just before the heal was simply lost.
That neighbour then waited for its next turn, up to 10 s later. In the study, 188 partitions left 73 neighbours missing. The test allows each peer one.

**Fix.** Such a ping is marked as overtaken, and is sent once more if it fails.

**Rejected.** The study's trial set `again`, as a host's request does. That ping is repeated three times, and the study saw the packets after a heal reach the test's limit of twice the calm rate.

**Cost.** One more packet to each lost peer that is really dead, when another comes back. In the 10 s after a heal a peer sends 7.6 to 8.5 datagrams a second, against 7.6 to 7.9 in 17 runs before. The limit is 9.8.

**Tests.** `TestAPingThatLeftBeforeAPartitionHealedIsSentAgain` fails without it. The test that failed CI is unchanged, and passed 200 runs of 200.

**Repeating a failure.** `go run ./test/seeds` now runs any simulated test on seeds that fix the order of goroutines. CI still runs tests unseeded: a seed makes a failure repeatable and no rarer, and it needs a process for each test.
