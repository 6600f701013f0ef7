# A bridge's surveys took all the calls that its test allows

**Found by** me, a model, while measuring the margins of tests. `TestABridgesWorkDoesNotGrowWithTheNetwork/75` allows 9 calls a second for the table and history. It failed 3 runs of 100, with a mean of 8.2.

**Cause.** Nearly half of a survey's calls are pings, which tell the network of each peer that sends a list. With those, and the quick surveys after a start, a short load came to the bound.

**Fix.** The pause between surveys is 5 s plus 9 ms for each peer, where it had 6 ms. In 70 runs the mean was 7.3 calls a second, and the most 8.0.

**Not done.** To remember who has answered a ping would save only about 6%, by my estimate, since few sources are drawn twice.

**Cost.** A bridge sees a new peer later: after up to 18 s in place of 14 among 1,500 peers, and 185 s in place of 125 among 20,000. Among 100 peers the difference is 0.3 s.
