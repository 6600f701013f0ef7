# A peer that had not chosen its mirrors said that they were filled

**Found by** a reviewer (a model), in a run of 120 real peers and 500 blocks. A minute after the load every hint offered all mirrors, none said *filling*, and no peer had one.

**Cause.** A peer looks at the hints only while no backfill writes to it. If the load began in its first 45 s, its last look was from before it was willing, and had chosen nothing.
None of no mirrors was empty, so the flag stayed clear, in the very case that it was built for. "Can't tell" was taken for "nothing is due".

**Fix.** Until a look has been made while it is willing, a peer says *filling*, and a newcomer's level does not rise.

**Test.** `TestAPeerThatABackfillKeepsFromChoosingMirrorsIsNotListed`.
