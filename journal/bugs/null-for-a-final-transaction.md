# A receipt is `null` for a final transaction when the checkpoint is behind

**Found by** a reviewer (a model) of [the searches](../review-of-searches.md). With no bridge running, or in a partition, a transaction past the gateway's newest checkpoint has a `null` receipt, as if it were not final yet.

**Cause.** `null` is proved only up to that checkpoint. A client hears the same from a chain that has stopped as from peers that are behind or hold a checkpoint back: a signed checkpoint, and nothing newer.

| option, none built | verdict |
| --- | --- |
| refuse in place of `null`, always | [waiting for a receipt, and forks, fail](waiting-on-a-fork.md) on a healthy network |
| refuse once the checkpoint's block is older than some time | a chain that stands still, as a devnet may, then breaks forks for good. It takes a true clock, and within the limit `null` is as before |
| have attesters sign the time, even with no new block | a new format and steady traffic, which only shortens the span in which `null` is late |

No exact answer exists, so the program is unchanged. `null` is true of every block up to `eth_blockNumber`, as at any node that lags, and the manual says so.
