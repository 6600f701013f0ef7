# `status` called a sound peer of 100 kbit/s failing

**Found by** a tester, which is a model, on real processes.

**Cause.** An audit that ran out of time had one result, whether the peer was slow or had nothing.

**Fix.** Such a peer gets one more read, with four times as long for each byte that comes. If that passes it is *slow*: its blocks are not lost, and its copies still do not count, since clients would run out of time too.
A check that lacks only those copies cannot tell, and says why.

**Test.** `TestASlowPeerIsNeitherFailingNorACopy`.

**Cost.** A peer that stalls or drips holds a census up for about 5 s more, and one that sends junk at just that speed for up to 2 minutes.

**Left.** While repair or other peers' audits fill its line, such a peer still fails, and if it is a last holder its blocks are called lost. The message then says that some peers did not answer in time.
To call that "cannot tell" would let one staller blur every true loss.

**A second attempt failed.** Both cases now show among simulated peers, in `TestSlowPeersThatOthersAreAuditingAreNotFailing` and `TestASlowLastHolderWhoseLineARescueFillsHasLostNothing`, under the build tag `open`.
By the classes' weights, a census gets about 2 KB/s beside six auditors and 0.7 KB/s beside a rescue. So no allowance can tell these peers from one that drips on purpose.
A read of one packet would get through, but drippers answer that too, and could then hide a loss from a bridge.
