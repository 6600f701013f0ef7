# A spread bundle is settled, and never stored

**Symptom.** Found by [a reading](../review-of-the-last-changes.md#a-second-reading), and shown in the planner's model. A spread bundle with eight or nine signers was given up before it was stored. An outage also had most spread bundles stored on under ten signers.

**Cause.** Two rules said whether a host might yet sign. Storing went by the queues, which keep slow and full peers, and lose those that an outage has put down. Settling went by the plan, which does the opposite.

**Fix.** Storing goes by the plan too, and only a stored lot is settled. With no faults the model's times are the same as before.

**Tests.** `TestAnOutageLowersNoSpreadQuorum` and `TestASpreadBundleIsStoredOnceNoWorkingHostIsLeft`. Every run of the model now fails if a lot is settled before it is stored.
