# `pin` blamed sound peers when its node went away

**Found by** a tester, which is a model, by chance in a recorded load. It then repeated 3 times of 3.

**How it showed.** "11 peers have answered, and 0 hosts have taken them … Check that its peers run". The root file was rightly left alone.

**Cause.** An error of the node, met while a keeper's hashes were compared, counted as that keeper's failure.

**Fix.** It is reported as the node's, and the advice about peers comes only when they are the cause. It costs nothing.

**Test.** `TestAPinWhoseNodeGoesAwayBlamesNoPeer` failed without the fix.
