# A relay was named as the origin of its callee's failure

Found by a tester (a model). A contract kept its callee's failure, called a hook, and then reverted with what it had kept.

**Cause.** A failure counted as new unless it equalled that of the frame's last call.

**Fix.** It is new only if it equals that of none of its calls, nor one that a successful call below had caught, since a multicall hands those back as data. Otherwise the origin is unclear.

**Test.** `TestNoOriginIsClaimedThatTheStepsDoNotShow`.

**Cost.** A bare `require` after any caught bare failure is "origin unclear".
