# Recruits gave a shard up when its last holder was busy

**Found by** `TestOneBundleOfHundredsIsRescuedPastOwnersThatNeverCopyIt`, when another change drew its seeds afresh.

**Cause.** A last holder refuses all but one puller. After two refusals, a second apart, a recruit no longer believed in the holder's further bundle. Eight nearer owners then seemed complete, and it gave way to them.

**Fix.** A recruit gives way to nobody that has less than a sound holder which has nudged it, and has only said "not now".

**Tests.** That one, and a row of `TestAPeerThatALastCopyIsComingToIsNotDisplaced`.

**Cost.** A liar that passes audits can keep a needless owner from giving way.

The same change showed that a needless nudge could stand unanswered until the next plan, and set off a sync if a backfill had begun by then. A nudger's summary now calls for a plan.
