# In a browser, a burst of reads at `latest` was refused, or read an old block

- **Found by:** a tester, which is a model.
- **How it showed:** a page asked for 200 balances at once from an honest gateway 0.3 s away, and all were refused. With a stale gateway in the list too, about 77 were the balances before a payment.
- **Cause:** each request asked each gateway for its checkpoint, and a browser sends six calls at a time. Those calls used up the time before any read. A poll whose call was still queued took that for silence, and settled for the stale gateway's block.
- **Fix:** requests share a gateway's call for a checkpoint until it is sent. It then leaves after each of them has asked, so it is fresh for each, and none waits longer than before.
  And a gateway that a poll gives up on counts with the last checkpoint that it has shown any other. That covers one so slow that the shared call is late too.
- **Not built:** sharing a call that is on its way was tried before, and gave old checkpoints. A bound of three calls in Go would slow bursts in Node.js, which has no such queue.
- **Tests:** two in `test/clients/connections.test.mjs`, and `TestAGatewayThatIsGivenUpOnCountsWithWhatItShowedAnotherRequest`, which fails without the fix. The script is `batches/browser_burst_at_latest.py`.
- **After:** with the stale gateway, all 200 are right, as are 20 with the honest one 4 s away. With the honest one alone, 130 are answered in time, and 145 at a numbered block.
- **Cost:** a request that learns of a newer block in that way has a tenth of its time left to read again, and may be refused.
- **The fix caused a bug,** which a new tester (a model) found: one failed call refused all that shared it. A failure now counts for one request, and the others ask again.
  A shared call that is never answered still refuses them all: `MODE=hang batches/one_failed_call_refuses_a_burst.py`.
