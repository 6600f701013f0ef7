# A change of key forgot what a retirement had given up

**Found by** a model's review, from reading, and then shown in a simulation.

**Cause.** A peer that had moved held its new key back until `Retire` returned, and took it at once. The list of what `--abandon` gave up belongs to the session that ended then.
If the change won the race with the code that writes `done`, the command said that others hold all the data, and listed nothing. It was not seen on real processes, where the change must first save the key.

**Fix.** A peer that has begun to retire never changes its key. It needs none that fits, since it takes no data.

**Test:** `TestAMovedPeerThatRetiresStillListsWhatItGaveUp`, in `internal/peer`.
