# A bridge counted blocks as stored that no live host had

**Found by** a tester, which is a model, on real processes: first with three partners, and then with a lone bridge.

**How it showed.** The holders of a bundle were killed while its block still waited for a locator. The bridge counted the block as stored up to 48 s later, and exited with 0. Up to 19 blocks were on no live host, and their traces were refused.

**Cause.** A receipt counted until an offer to its signer failed, and a settled item was never looked at again. The census at the end covered only what earlier runs had settled.

**Fix.** [A roll call before a block is counted, and a stocktake before the bridge ends](../live-signers.md).

**Tests.** `internal/bridge/signers_test.go`, and `test/system/cases/backfill/stored_on_no_live_host.py` on real processes.

**Cost.** A block is counted 250 to 500 ms later, plus a round trip.
