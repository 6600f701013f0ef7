# A devnet did not start again after a peer had retired

**Found by** a tester (a model). The start ended with "peer-003 ended early (<nil>)".

**Cause.** A retired peer exits with 0 at once, and the devnet took any exit for a failure.

**Fix.** It leaves such a peer out of its manifest, and goes on. **Cost.** The devnet then has fewer peers than `--peers`.

**Test.** `TestADevnetStartsAgainWithoutAPeerThatHasRetired`.
