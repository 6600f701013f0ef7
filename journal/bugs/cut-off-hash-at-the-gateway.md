# The gateway took a cut-off hash for a block's number

**Found by** a tester (a model), as a lead, and then shown on real processes.

**How it showed.** `eth_getBlockByHash("0x8d93cf9a")`, the start of block 5's hash, was `too_recent` on the gateway and `null` on the archive. `"0x5"` gave block 5.

**Cause.** The methods by hash and by number shared one kind of argument.

**Fix.** In the four methods by a block's hash, a string must be a whole hash, as in geth. Anything else is error -32602.

**Cost.** A program that gave those methods a number or `latest` now gets that error.

**Test.** `TestACutOffHashIsNoBlockNumber`.
