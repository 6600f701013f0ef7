# A devnet whose node was restored waited for ever

**Found by** a tester, which is a model.

**How it showed.** It printed "Building a chain", and nothing more.

**Cause.** The attesters waited for the chain to grow back, and the devnet lets it grow only once they have signed.

**Fix.** Any restored node now mines up to the size that two of four attesters have [sealed](../roll-call.md). One of those is sound, so neither a stranger nor a faulty attester can make it mine.

**Test.** `TestARestoredNodeGrowsBackToWhatWasSigned`.

**Cost.** A restored chain grows even with `--block-interval 0`.
