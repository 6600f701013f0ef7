# A bridge that stored almost nothing raised no alert

**Found by** a tester (a model), beside a real Prometheus: no alert fired in 32 minutes, while 787 of 1,950 blocks came to wait.

**Cause.** The bridge measured the time since it had last stored any block, so each one gave a minute of "all is well". And the rule kept the label `state`, so each state had a timer of its own.

**Fix.** The bridge notes when each block became final. It is `slow` once one has waited for a minute, and `stale` after 30. `waiting_age_seconds` has the wait. The rule drops the label, and so does the follower's.

**Cost.** The two alerts no longer name the state. Blocks that were final at a bridge's start are a backfill, and have no age, so a restart clears it.

**Tests.** `TestHealthIsNeverWellWhileANewBlockHasWaitedForAMinute`, and `packaging/prometheus/alerts_test.yml`.
