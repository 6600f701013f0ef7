# A disk that was full for a moment halted the node for good

**Found by** a tester, which is a model, on ext4.

**How it showed.** After room was freed the node made no block, and did not exit.

**Cause.** One failed write set a flag that nothing cleared, and ended the chain's growth.

**Fix.** The next change first writes the whole journal to a new file, since nothing is known of a file whose write has failed. Growth keeps trying. Nothing is signed meanwhile.

**Test.** `TestAChainCarriesOnOnceItCanBeSaved`.

**Cost.** The node keeps users' transactions in memory a second time.

**First try.** The node exited with 1. But it has no packaged unit to restart it, and a restart rebuilds the whole chain.
