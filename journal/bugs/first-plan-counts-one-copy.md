# A restarted peer counted one copy of each shard

**Found** by a model that watched the dashboard through restarts. Polling `/status` of 16 real peers ten times a second showed what was left of it:
for 0.1 to 0.2 s the peer was serving, with no shard unchecked, and advised that its shards were on fewer than 5 hosts. For 2 to 3 s more the dashboard said "at least 1 of 8".

**Cause.** A shard was unchecked only if a known holder had yet to be heard. The first plan is made with an empty table, so no holder was known.

**Fix.** For 45 s after a start, a shard is unchecked until some peer near it has answered. Going by an empty table was not enough when all peers restarted.

**Test.** `TestARestartedPeerClaimsNoCountUntilItKnows`. Its first form looked only at a serving peer, and passed on the faulty code, since a simulated peer was not serving by then.

## Again, when all peers restart

That test still failed 5 runs of 100. Four peers had answered with their summaries, but had yet to find that they were reachable. So none had a place, and no place was unchecked.
In its first 45 s a peer now also calls a shard unchecked while a peer near it answers and is not reachable. Only the report changes, and no plan. The test then passed 300 runs of 300.
