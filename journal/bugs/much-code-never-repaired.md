# Repair never copied a block that read much code

**Found by** a tester, which is a model, on real processes.

**How it showed.** Two legal blocks of one small shard read 175 and 530 contracts of 24,000 bytes. Seven of their holders died. The second block stayed on one peer for good, and so did the shard's locators and pages.

**Cause.** A peer with under 64 KB of a range pulled all of it again, to save a listing. Those sizes leave out code. The first block's code, which the peer had, used up part of the pull's 15 MiB,
so every try ended inside the second block. The error then ended the sync before the other kinds.

**Fix.**

- Once a pull has run out of room for code, the peer always lists a range of which it has any bundle. So each pull begins with one that it lacks, and one item's code always fits.
- A pull that has stored items and then runs out of room for code only ends the sync's turn. It used to count against the source. So did a batch of over 4,096 contracts, in a bridge's write too.
- A pull that fails stops neither the later ones nor the other kinds, unless the source is busy, late or lying, or the disk refuses.

**Rejected.** To ask again at once for the rest of the range. A last holder ranks a repeated pull last, and may refuse it. The next sync would then begin with the same first block.

My first fix listed such ranges from the start. Two tests refused that: a growing chain caused 105 listings that found nothing to repair.

**Tests.** `TestBlocksWithMuchCodeAreCopiedFromOneHolder` and `TestCodeThatNobodySendsHoldsUpNoLocator`.

**Cost.** After such a pull and until a restart, one more listing in a sync of a shard that has under 512 KB of bundles.
