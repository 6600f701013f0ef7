# Now and then a last copy's pull was refused

**Found by** CI. `TestALongBlockWithPlentyOfCopiesHoldsUpNoLastCopy` failed 6 runs of 131. Two failures were traced, and they differed.

**First cause.** The booking of a long reply had ended, though the reply could not have, so it did not give way.

**Fix.** What is left of a reply is read from the transport's queue. A first fix worked it out from the reply's size and the line's speed, and failed 2 runs of 455: in the one that was traced, 1.9 MB were still queued 40 s after that time. The test is `TestAReplyThatOutlastsItsBookingGivesWay`.

**Second cause.** The transport keeps no reply of up to three datagrams. If one is lost, or the caller has yet to pay for it, the handler is run again. The holder took that for a peer that wants the same items twice, ranked it last, and refused it. A real puller then lost its turn, and ranked last for those items for a minute.

**Fix.** The same pull from the same peer, within 5 s of a short reply, takes the place of the first. The test is `TestAPullWhoseShortReplyIsLostIsAnswered`.

**Cost.** A peer that repeats a short pull keeps its rank for 5 s, where it kept it for half a second.
