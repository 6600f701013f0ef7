# Alerts fired on a sound network, and one fell silent in an upgrade

**Found by** testers (models): the first on real processes, and the others by reading.

| how it showed | cause | fix |
| --- | --- | --- |
| on Ethereum, one call in 300 for a pending hash fired `TracewellGatewayRefusing` | with no index such a hash is `unavailable`, which the gateway counted as the peers' failure | it counts as `unknown_hash` there. Callers get the same refusal |
| `TracewellNoNewBlocks` fired in a backfill of an ended chain | the rule did not know that the bridge has a last block | `tracewell_bridge_expects_blocks` |
| `TracewellGatewayBehind` would fire on that chain too | the same | a gateway that has the bridges' final block is not behind |
| `TracewellFewCopies` was silent for peers of the last release | it read only a metric that they lack | such peers keep their old rule |

**Cost.** On Ethereum, lost locators no longer fire the gateway's alert, since it cannot tell them from pending hashes. `TracewellDataLost` has them.

**Tests.** `TestAPendingHashIsTheNetworksFailureOnlyWhereAnIndexShouldDenyIt`, `TestABridgeReportsScarceShardsAndABackfillExpectsNoBlock`, and `alerts_test.yml`.
