# Fast stale peers kept a client's `latest` in the past

- **Found by:** a developer (a model), who looked for [the gateways' mistake](fast-gateway-holds-latest-back.md) elsewhere.
- **How it showed:** in simulation. Beside five near peers with an old checkpoint, an honest one 100 ms away was never heard.
- **Cause:** the first answer ended the poll after as long again. The slow peer's call was cancelled, so it never entered the table either, and later polls did not ask it.
- **Fix:** the others have a fifth of the caller's time. Half had left gateways' readers too little. A poll asks six distinct peers, with the root file's if the table has fewer.
  One that has an answer holds up no other poll, and a peer that missed it is not waited for in the next 10 s.
- **What failed:** at first such a peer was drawn last for 10 minutes. A tester (a model) cut a gateway off from the current peers for 20 s, and its `latest` stayed with the stale ones.
  Among under six peers, a dead one also delayed every entry of a batch. `TestAPeerThatMissedAPollDelaysNoBatchAndIsSoonHeardAgain` is the test.
- **Tests:** `TestFastStalePeersCannotHoldTheNewestBlockBack` and `TestADeadPeerDelaysTheNewestBlockOnceAndHoldsUpNoOtherCaller`, in `internal/client/light`.
- **Cost:** a dead peer among the six adds 2 s to a `latest` with the usual timeout. A lasting client pays that once in 10 s for each. A command can pay it each time.
- **Left:** if all six are stale, nothing shows it.
