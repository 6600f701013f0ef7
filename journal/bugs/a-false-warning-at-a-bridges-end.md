# A false warning at a bridge's end

**Found by** two tenths, in which five bridges warned that too few hosts answered, and ended well in the same second.

**Cause.** After a failed call, a bridge pings others to see whether it is cut off. If the count was completed meanwhile, those pings were cancelled, which looked like an outage.

**Fix.** A call that is no longer needed reports nothing. It costs nothing.

**Test.** `TestACallThatIsNoLongerNeededWarnsOfNothing`.
