# A devnet that restarted with fewer peers was "ready" without its blocks

**Found by** a tester, which is a model. With 5 peers after 40, half of the blocks were refused after `devnet.json` had appeared.

**Cause.** It believed the last run's `progress.json`.

**Fix.** Each start forgets that file, so the bridge offers every block again.

**Test.** `TestARestartWithFewerPeersIsReadyOnlyWithItsBlocks`. **Cost.** A restart waits for new receipts.
