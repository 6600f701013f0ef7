# Invented locators hid a loss from a slice that was run again

**Found by** a reviewer, which was a model, in simulation.

**How it showed.** Every copy of one shard's locators was deleted. The tally said "unproved", and the slices were run again. Three liars claimed and listed one locator too many in each of their shards.
In 3 runs of 5 the slices ended with no error, and the lost locators were on no host.

**Cause.** A restarted slice knows only the sum of its locators, and read every block only if fewer were listed by any host. One host's list is only its word.

**Fix.** Once it has offered what was listed, it compares the sum again, and counts only what five hosts have. 20 runs of 20 then restore the shard.

**Test.** `TestInventedLocatorsHideNoLossFromASliceThatIsRunAgain`.

**Cost.** A restarted slice that finds anything short audits all its shards twice.

**Left,** by reading. Five liars that share a shard can still fill the sum, for the tally too. Counts for each shard in the progress would confine that to their own shard.
Bundles are counted in each shard, and peers rebuild locators from those, so no source is needed for such a loss.
