# `status --check` passed with a lost block in its own output

**Found by** a tester, which is a model, on real processes.

**How it showed.** A block's last holder died between the check's two looks. The first found its shard scarce, the second found the block lost, and the check exited with 0.

**Cause.** A problem had to be of the same kind at both looks.

**Fix.** A block that is missing at the second look counts if it was final at the first. A scarce shard counts if it was scarce before, or had a block with no copy.

**Test.** `TestAFaultThatChangesItsKindInTheGraceHasLasted`, in `internal/replica/census`.

**Cost.** If all of a block's holders are away just at the second look, the check fails. **Left,** by reading: pages, tiles and locators must still be missing at both looks, so the next check reports those.
