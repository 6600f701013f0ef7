# A provider accepted a second signed history

- **Found by:** a tester (a model), who got two verified balances for one account at one block.
- **Cause:** evidence was checked against the root file alone, and never against earlier checkpoints or evidence.
- **Fix:** `history.Seen` remembers the peaks and paths past the pin. Keeping only the newest checkpoint would not do: a longer fork may share no peak with it, and would replace it.
  After a conflict, nothing more is taken past the pin.
- **Test:** `TestASecondSignedHistoryIsRefused`.
- **Cost:** up to 65,536 nodes in memory.
- **Left:** two histories whose proofs share no remembered node are not told apart. That needs proofs of consistency, which gateways do not serve.
