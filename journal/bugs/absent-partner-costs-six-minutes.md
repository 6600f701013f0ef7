# An absent partner cost six minutes, not three

**Found by** a tester, which was a model. With one of three partners never started, the others settled after about 190 s, and exited after 384.

**Cause.** A bridge kept one time of last hearing for all partners, so a live one's farewell began the dead one's 3 minutes again.

**Fix.** Each partner has its own.

**Test.** `TestAnAbsentPartnerOnlyDelays`, in `internal/bridge`, which now allows 4 minutes in place of 7.
