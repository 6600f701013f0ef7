# A crowd at a core's edge kept honest newcomers from being asked

**Found by** the model that [bounded those who are asked](../identities.md), by reasoning.

**How it showed.** In the simulation of repair, 160 hosts filled a shard's core. An honest peer then joined nearer than all of them, and had no copy after 20 minutes.

**Cause.** A holder asked only the farthest 128 in the core.

**Fix.** Each 10 minutes, it goes on to the next 128.

**Cost.** In such a crowd, holders come to send the shard to every host, 128 in each 10 minutes. A newcomer waits 10 minutes for each 128 that are farther. Nothing changes in a smaller core.

**Test.** `TestASybilClusterAtTheRegionsEdgeOnlyDelaysANewcomer`, in `internal/replica/repair/sim`, which fails without the fix.
