# A test failed if a mirror had only just become due

**Found by** looping the tests. `TestALastCopyIsRescuedWhileAnEighthIsBeingReplaced` failed in its set-up, with "1 mirrors are due". Five other tests share that set-up.

**Cause.** The set-up looked once, after three minutes. In 120 runs with each peer watched, the last mirror was filled after 74 to 117 s, and once after 172 s.
In that run all were filled at 103 s, and two peers were then named for new ones, at 138 and 148 s, which they filled in 34 and 10 s. [The rule](../../docs/protocol/mirrors.md#who-keeps-one) follows the hints, which follow measurements, so that can happen at any time. I did not catch a run that crossed the three minutes, or see which hint had moved.

**Fix.** The test was wrong, and the product is unchanged. The set-up now looks each second. No peer may lack a mirror for 2 minutes, where up to 3 passed before, and none may begin to lack one after 4.
So it is stricter about a slow mirror, and allows one thing that it did not: a late choice that is filled in time. The longest lack in 30 runs of those tests was 88 s.

**Cost.** None.
