# A counted copy became a mirror although an owner lacked its items

**Found by** me, a model, in reading the planner for the cause of a failure of `TestAFullRegionSpillsIntoTheNext`: just after a load, a bundle had 7 copies. That run's records are gone, so this cause fits and is not proved.

**Cause.** A bridge gives an item to a stand-in when an owner is slow or full. That copy counts until 8 owners have all of it, and may then become a mirror, which does not count.
"Have all of it" was "claim no fewer items, and lack none of its positions". But a peer that a bridge is filling gives no positions, and nobody gives those of the newest blocks. So an owner with three other bundles passed for having the stand-in's one.
No data went, since a mirror is dropped only after a proof. But the eighth copy stopped counting before repair had replaced it.

**Fix.** An owner covers a copy if its tallies are the same, or if its positions show it. Where they cannot tell, the copy stays counted until the load has ended.

**Test.** `TestACountedCopyBecomesAMirrorOnlyIfEveryOwnerIsKnownToHaveIt`, in `internal/replica/repair/planner`.
