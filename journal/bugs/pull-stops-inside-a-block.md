# Repair never copied more than a MiB of one block's locators

**Found by** two testers, which are models, on real processes.

**How it showed.** A block with over 1 MiB of locators in one shard kept the rest on its first holders. When those left, its transactions were not found by hash.
A holder that retired waited for ever. With `--shard-bits 1` a plain full block is enough.

**Cause.** A pull could name only whole blocks, and its reply stops after 1 MiB. So every pull brought the same first MiB.

**Fix.** A pull may skip the first locators of its range. The puller has the block's listing, cuts it into replies, and starts each at a locator that it lacks.
So a pull that breaks off keeps what came, too. The holder's ranking does not take the next piece for a repeat.
Letting a reply run to the end of its block would have needed no new flag, but a line that breaks every few minutes would never finish 3 MB.

**Cost.** A flag in the pull. A holder of the last release resets a pull that has it, and so gives only the first MiB.

**Test.** `TestAPullGoesOnInsideABlock`, in `internal/replica/repair`.
