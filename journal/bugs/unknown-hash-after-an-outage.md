# After five hosts go, an unknown hash is `unavailable` on a partly stored chain

**Closed** by [proved-refusals](../proved-refusals.md): every hash that nobody delivers is now `unavailable`, and the rules and tests below are deleted.

A tester, which is a model, found it on real processes. 14 peers with no mirrors had blocks 33 to 64, and 5 were killed. Nothing was lost, yet 32 of 32 made-up hashes
were `unavailable`. That was watched for 170 s, and lasts a day by the code. Peers that are a third full offer no mirrors, and do the same. It came with [noticing the loss of five holders](outage-hidden.md).

**Cause.** A survivor that may have been full denies only if it has every bundle of the shard, from block 1 to the horizon. Nobody has those during a backfill, after `--from`, or while the bridge is behind.

**What was tried.** Each of these made a stored hash `not_found`, which is worse, so the code stands.

| a survivor denies if it | the unknown hash | a stored hash whose holders are down |
| --- | --- | --- |
| has every bundle between the lowest and highest block of which it has any item | mostly still `unavailable` where the chain has a gap | `not_found` in 3 of 3 runs of `TestManyFullSurvivorsHideNoLostHolders`, whose lost block is the newest |
| has over 1 GiB to spare, and so was not full | `not_found` in 3 of 3 | `not_found` in 6 of 6 runs of the case below |
| has both | as in the first row | `not_found` in 5 of 6; in the other a copy had survived |

In that case, simulated with 14 peers and no mirrors, the bridge reaches only the five nearest with the newest block, and its holders die two seconds later. The code as it is answered `unavailable` in 6 of 6.

A survivor's disk looks the same whether a block was never stored or went with the five. A fix needs word of which blocks were stored, kept by more peers than their holders.

**Test.** `TestAnUnknownHashIsNotFoundAfterAnOutageOnAPartOfTheChain`, expected to fail. Its control is `TestAnUnknownHashIsNotFoundAfterAnOutageThatLostNothing`.
