# A hash was refused just after its region had died

**Found by** the workload `small/aimed` among 40 peers, in 1 request of 352. [The review of the region](../review-of-region.md#the-workload-that-was-eased) describes that request.

**Cause.** A search for a block goes on past the region, to the nearest 128 peers, since the block is known to exist. A search for a hash did not. So if the region had died and the last copy lay beyond it,
the client only waited for the dead. Pointers would have led there, but a holder leaves those once it knows of the deaths, and a keeper that had said "not here" was not asked again.

**Wrong guess.** That the client took so much silence for its own line's. It did not: it had simply run out of peers.

**Reproduced** by having all 30 clients ask for that transaction in the 6 s after the deaths. 11 of them were refused on seed 7, and none on seed 8.

**Fix.** If the region has not denied an item within 2 s, on a line that works, the search goes on as for an item that exists. A hash that nobody has is still denied by its region, and costs no more.
The same run then refused none. `TestAHashIsFoundPastARegionThatHasJustDied` failed at five of its six distances before. `small/aimed` has 40 peers again.
