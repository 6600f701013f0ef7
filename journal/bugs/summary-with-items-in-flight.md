# A summary that left out items in flight was believed for good

**Found by** a new test of retiring, which hung in 4 runs of 5.

**How it showed.** A retiring peer waited for ever for a holder that had everything.

**Cause.** Two holders leave just-written items out of their comparison. A partner is asked again when its status changes, or while it is filling. Neither holds for one that got
a block from the tip just before the asker's horizon passed it. So it seemed to lack those items for good, its copy was not whole, and it lost its place.

**Fix.** Such a summary is asked for again once those items have settled. That costs one more summary, in that case alone.

The outside check once had a peer that never retired, and logged nothing. That was never traced, and did not repeat on its seed. Its cause may have been another: a holder
that passes audits and fails every proof, as one behind a newly closed router does. Such a holder gives up its place, and a peer that waits says why.

**The other half.** The asker's own fresh blocks do the same. A poll in the last plan of a backfill took its partner to have them, and was never repeated, so a last holder counted 8 copies.
`TestBundlesThatOnePeerHasAreOneCopy`, in `census`, met that in most runs. Such a summary is now asked for again too.

**Test.** `TestAProofCoversItemsPastThePeersHistory`, in `internal/replica/repair`.
