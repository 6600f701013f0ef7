# An item with two frames was in doubt twice

A tester, which is a model, damaged a contract, let it be mended, damaged it again, and retired the peer. The retirement never ended.
A bundle that had been stored twice was set aside once for each frame, so the peer seemed to have more items than any other holder.

A doubt now names each item once (`TestAnItemWithTwoFramesIsSuspectedLostOnce`).

That made an older test fail, which counts the items in doubt on a read-only disk. A double count had hidden a bundle that was listed though its code was only in the journal.
So adoption now checks the code of every bundle that a journal names, and not only of those that the store lacks. That costs a read for each, after damage only.
