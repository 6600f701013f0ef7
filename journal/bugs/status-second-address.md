# `status` called sound peers failed

Found by a tester (a model). Their bootstrap names also had AAAA records.

**Cause.** A peer was listed at whichever address answered last, and disowned that one when it was questioned.

**Fix.** A peer that disowns a bootstrap address is asked for its own. It costs a ping for each entry.

**Test.** `TestAPeerIsNotJudgedAtItsSecondAddress`.
