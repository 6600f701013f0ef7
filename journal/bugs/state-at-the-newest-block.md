# State at the newest block was refused with a false reason

**Found by** a tester (a model), on real processes.

**How it showed.** While block N was the newest, the balances at N of all 104 senders of block N + 1 were `unsupported`: "neither that block nor the next touched it". One block later all were answered.

**Cause.** A next block that no checkpoint covered was taken for one that had not touched the account.

**Fix.** That is `too_recent`, and says why. For `latest` and its like it stays `unsupported`, with the true cause: the word moves on with the chain, so a caller that waited would wait for ever. `/foundry` still declares the miner empty there.

**Cost.** None.

**Test.** `TestStateThatTheNextBlockMayYetProveIsTooRecent`.
