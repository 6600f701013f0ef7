# One gateway's costly evidence got a JavaScript request refused

**Found by** a tester (a model). The first gateway answered a search with the bundles of heavy blocks, in place of the index's rows. That is valid. The request was refused after 8 s, though the second gateway had answered.

**Cause.** `VerifySearch` replayed with no context and no budget, so that neither's error could be blamed on the file. So a replay did not make way for lighter work, and did not end when another gateway had won.

**Fix.** The replays run under the request's context, as a fork of its budget, as those of a block's evidence do. An error of either is returned as itself, and drops no gateway. A file that the caller gives is still checked with no limit.

**A fault in the first fix.** The tester's script passed, but at 6.8 s: the check still had the request's context, and not that of its own call, which ends when another gateway wins.

**Cost.** A gateway's file that does not fit the provider's memory is `too_large` while it is checked.

**Tests.** `TestTheReplaysOfASearchsEvidenceWaitTheirTurnAndEndWithTheRequest`, and `TestAnHonestAnswerEndsTheCheckOfACostlyOne`.
