# `status` called a sound peer of 100 kbit/s failing

**Found by** a tester, which is a model, on real processes.

**Cause.** An audit that ran out of time had one result, whether the peer was slow or had nothing.

**Fix.** Such a peer gets one more read, with four times as long for each byte that comes. If that passes it is *slow*: its blocks are not lost, and its copies still do not count, since clients would run out of time too.
A check that lacks only those copies cannot tell, and says why.

**Test.** `TestASlowPeerIsNeitherFailingNorACopy`.

**Cost.** A peer that stalls or drips holds a census up for about 5 s more, and one that sends junk at just that speed for up to 2 minutes.

**That left this.** While repair or other peers' audits fill its line, such a peer still fails, and if it is a last holder its blocks are called lost. The message then says that some peers did not answer in time.
To call that "cannot tell" would let one staller blur every true loss.

**A second attempt failed.** Both cases were shown among simulated peers, in `TestSlowPeersThatOthersAreAuditingAreNotFailing` and `TestASlowLastHolderWhoseLineARescueFillsHasLostNothing`.
By the classes' weights, a census gets about 2 KB/s beside six auditors and 0.7 KB/s beside a rescue. So no allowance can tell these peers from one that drips on purpose.
A read of one packet would get through, but drippers answer that too, and could then hide a loss from a bridge.

**The third gave up telling them apart.** Blocks that only late peers claim are *unproven*. They are not lost, and a check fails on them as `scarce` if they last. A bridge's census still takes them for lost, and publishes them again.
A late peer is slow, and not failing, if its own hint gives a line of at most 32 KiB a second. So a liar can change a problem's name, or turn `scarce` into "cannot tell", and can never make a check pass (`TestAStallersClaimsHideNoLoss`).

I first made both depend on the hint. But last holders of 0.5 and 1 Mbit/s were called lost too, and a bar that high let drippers pass for slow, since their measured speed falls.
At 1 Mbit/s the holder passed its audit, and then lost its copies because the read of its rarest bundle was late. Those are unproven too.

On real processes such peers still failed 2 looks of 40. One that turns clients away, as a short queue makes it do, is now slow too, and none of 40 failed (`TestAThinLineThatTurnsClientsAwayIsSlowAndNoCopy`).

**Cost.** A true loss behind a staller is called `scarce`. **Left.** A last holder of over 32 KiB a second still counts as failing while a rescue fills its line (`TestALastHolderWhoseLineARescueFillsIsNotFailing`, expected to fail), and locators or pages that only it has are called lost, with a note that it may have them.
