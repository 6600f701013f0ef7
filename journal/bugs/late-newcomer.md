# A peer that joined just after a load got nothing for minutes

**Found by** a model that [reviewed replaced tests](../review-of-replaced-tests.md).

**Cause.** For 3 minutes after a bridge's last write of old blocks, holders leave every gap to the bridge. That included a newcomer's, though a bridge never sends again what it has stored.

**Fix.** A holder nudges a peer after 10 s if it has gained its place since the shard last grew, has none of it, and is not being filled with any other. Where machines are busy, the wait is as before.

**Cost.** A peer that joins in a backfill, and that no bridge finds within 10 s, may pull while the bridges still write. That was not measured.

**Test.** `TestANewcomerJustAfterALongLoadIsFilledInAMinute` had none of 1,801 items after a minute. It now has all in about 17 s, and passed 30 runs of 30.
