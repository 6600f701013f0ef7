# One fast gateway kept a provider's `latest` in the past

- **Found by:** a tester (a model).
- **How it showed:** beside an honest gateway 100 ms away, one that gave an old checkpoint at once had spent coins shown as the latest balance.
- **Cause:** the first checkpoint ended the poll after as long again, so the fastest gateway set the others' time.
- **Fix:** every gateway has half of the request's time. A fifth was weighed, but a gateway can be slower than that and still deliver. Checkpoints in evidence count too.
- **Test:** `TestOneGatewayCannotHoldTheNewestBlockBack`, which had asserted the early end.
- **Cost:** a gateway that is silent, and does not refuse the connection, adds 3.75 s to each `latest`.
  A new tester (a model) found that such reads are then refused if the honest gateway needs 4.2 s. The method now also runs at the newest known block while it waits, and that answer is given if no newer checkpoint has come.
  The test is `TestASilentGatewayTakesNoTimeFromAReadAtLatest`, which failed without that. A gateway that is slow and ahead still takes its time from the read.

## An honest gateway that takes over half of the time

- **Found by:** a tester (a model). The stale gateway then still set `latest`, at every request, since the slow call was cancelled.
- **Fix:** the others have nine tenths of the time, which the read at the known block makes affordable. That read begins again at each newer checkpoint.
  A call is not cancelled when the wait ends, so even a later checkpoint counts for the next request. A gateway that has missed a poll is awaited for half, until it answers one.
- **That caused a bug,** which a new tester (a model) found: the calls to a paused gateway took all of a browser's connections from another behind the same origin.
  Only one call to a gateway now runs on. To let later polls share it once it is overdue cured the rest, but another tester got a stale `latest` from that, so it was undone (`TestAPollDoesNotRestOnAnEarlierOnesCall`).
  **That is open:** frequent polls can still fill those connections. `TestPollsKeepFewCallsOpenToASilentGateway` has the tag `open`.
- **Tests:** `TestOneGatewayCannotHoldTheNewestBlockBack`, whose slow gateway now takes nine tenths, and `TestACheckpointThatComesTooLateCountsForTheNextRequest`. Both failed before.
- **Cost:** the first `latest` beside a gateway that has fallen silent takes 6.75 s, where it took 3.75. A trace that needs over the last tenth to begin is then refused.
- **What cannot be had:** a gateway that has not answered by the deadline cannot be told from one that is down, and to refuse then would let any one gateway stop `latest`.

## All gateways together still can

No fix is possible. Gateways that stop at checkpoint N send just the bytes that honest ones send if the chain halts at N. A header's time, or a time that attesters signed, would show
only that the checkpoint is old. Refusing it would then refuse `latest` on every halted or idle chain, and the gateways could still hold back whatever age was allowed.
