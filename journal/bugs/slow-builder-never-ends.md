# A builder on a slow line never got its parcels out

**Found by** a developer, which was a model, in the package's model, after two of 500 real machines had stored none of their blocks in 960 s.

**How it showed.** With 150 partners and 2 Mbit/s, a range that needs 5 minutes of the line had no block stored after 20. Each item had been fetched 22 times.

**Cause.** A parcel gave up its turn after 10 s, fetched or not. So a slow builder soon had all its owners fetching at once, and each timed out and began again.

**Fix.** An owner says when it has a parcel, and until then the parcel keeps its turn, for up to 3 minutes. Slow or failed fetches make the turns fewer. A fetch that drags on while others are quick is its owner's fault, and loses its turn after 10 s.
The same range was then stored in 484 s, with 1.6 copies sent.

**Test.** `TestABuilderOnAThinLineSendsEachParcelAboutOnce`, in `internal/bridge`.

**Cost.** One more short call for each parcel. An owner of an earlier release does not make it, so its parcels keep their turns until its first receipts. Such a mix works, but more slowly.
