# Now and then a last copy's pull was refused

**Found by** CI. `TestALongBlockWithPlentyOfCopiesHoldsUpNoLastCopy` failed 6 runs of 131. Two failures were traced, and they differed.

**First cause.** The booking of a long reply had ended, though the reply could not have, so it did not give way.

**Fix.** What is left of a reply is also worked out from its size and the line's speed. The test is `TestAReplyThatOutlastsItsBookingGivesWay`.

**Second cause, which is open.** The holder answered the pull, was handed the same request again, and refused that as a repeat. A lost packet is the likely reason. A real puller asks again, but the test does not, so it can still fail.
