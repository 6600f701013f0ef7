# go-ethereum's client got every old log as a new event

**Found by** reading what `ethclient.SubscribeFilterLogs` sends.

**Cause.** A subscription's `fromBlock` replays the past, so that a caller who lost its socket can go on. That client, and so every binding's `Watch` method, writes `"fromBlock": "0x0"` when its user has named no block.
geth ignores a past block there. A program that credits each deposit as it comes would have credited all old ones again, at each start.

**Fix.** Block 0 and `earliest` give only new logs. Block 0 has none, so block 1 still asks for the whole chain.

**Tests.** `TestASubscriptionFromBlock0GivesOnlyNewLogs` gave 366 events for 24 before. `test/ethereum/events.test.mjs` sends the same filter beside a real geth.
