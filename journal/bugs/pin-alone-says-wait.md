# A root file with no attesters told its user to wait in vain

**Found by** a tester (a model), as a lead, and then shown on real processes.

**How it showed.** For a block that the chain had not reached, and for an unknown hash, the refusal said "can be traced once 128 blocks have followed it". Such a root file never covers a block past its pin.

**Cause.** One sentence served both kinds of root file.

**Fix.** It says that a newer root file is needed. The reasons are unchanged.

**Cost.** None.

**Test.** `TestAPinAlonePromisesNoLaterBlock`.
