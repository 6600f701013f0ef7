# An upgrade that stumbled left a peer without its record for good

**Found by** a tester, which is a model, on real processes.

**How it showed.** A peer's first upgraded start could not write its journal. The operator mended that and started it again. No byte was lost, but it said that its manifest was, and could neither drop nor retire.

**Cause.** That start saved the store's tag in `identity`, and no manifest. A tag without one means that it is lost.

**Fix.** The tag is saved only by a start that has met no fault. **Test.** `TestAnUpgradeThatStumblesLosesNoRecord`. **Cost.** None.
