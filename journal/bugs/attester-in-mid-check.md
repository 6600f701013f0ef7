# Attesters that were in the middle of a check signed a new, longer chain

Found by a tester (a model), who tried [the fix for longer chains](three-gaps-in-the-marks.md). The node died while its attesters checked blocks, and came back with neither its folder nor its root file.

**Cause.** An attester that had saved a history short of the proposal showed the node no vote, since that size had never been proposed. That it had signed an earlier size was forgotten.

**Fix.** It keeps its last vote beside such a history, and shows that.

**Test.** `TestANewFolderDoesNotTakeOverFromAnAttesterInMidCheck`.

**Cost.** None. The same tester found a cost of the earlier fix: a first set-up that never had a quorum cannot be begun again with the same attesters and more blocks.
An attester cannot know that its vote was never part of a quorum, so that refusal stays. Its error now says to make new attesters.
