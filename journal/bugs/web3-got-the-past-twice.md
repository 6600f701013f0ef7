# web3.js got every past log twice

**Found by** a tester (a model), beside a real geth.

**Cause.** geth's subscription ignores a past `fromBlock`, so web3.js fetches those logs with `eth_getLogs`. Ours sent them too.

**Fix.** A subscription holds its past back for 0.75 s, and leaves it out if the same socket is sent the same filter's `eth_getLogs`. [The design](../events-without-loss.md) has the other options.

**Cost.** A subscription from the past begins 0.75 s later. On a slower line web3.js still gets the past twice. So it does at the node, for the blocks that are not final yet.

**Test.** `TestThePastComesOnceWhoeverFetchesIt`.
