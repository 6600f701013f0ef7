# A gateway chose the words and the reason of a provider's refusal

- **Found by:** two testers (models).
- **How it showed:** after a gateway's error "execution reverted", viem reported a revert. One liar beside a dead gateway got `unsupported`, `too_large` or `too_recent`, and was not dropped.
- **Causes:** refusals quoted gateways, and libraries search messages for phrases. A silent gateway counted as agreeing. Evidence of the other kind, or past the pin, was no lie.
- **Fix:** a refusal has only the program's own words. That also closes the ways through an HTTP body, a certificate and a file's question. Any reason but a proved conflict takes every gateway. Evidence of something else drops its sender.
- **Tests:** `TestALiarDecidesOnlyWhetherAProofArrives`, and "no words of a gateway's…" in `test/clients/package.test.mjs`.
- **Cost:** errors say less. Beside a dead gateway, a block that is too recent is `unavailable`.
