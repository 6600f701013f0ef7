# Lost locators were never rebuilt behind full peers

**Found by** a tester (a model), on real processes: 14 of 40 peers, those nearest to a shard, had no room, and its 8 holders further out died. None of its locators was back after 400 s.

**Cause.** A lost shard has no owner, so it concerned only the nearest peers, full or not. They owed a pass, could not write, and waited for others. No peer with room ever looked.

**Fix.** A peer whose pass cannot write, and finds that nobody delivers a locator, appeals to the peers round the shard, outward, until 8 hosts with room take it up.
Those check for themselves, with the usual grace, and owe a pass for that shard alone. A sound network sends no appeal, and a loss starts at most 15 more passes for each appeal.

**Tests.** `TestLocatorsAreRebuiltPastFullPeers`, which failed without it, and `TestAFalseAppealStartsNoPass`.

**Cost.** A new request, which older peers refuse, so they are passed over. Such a rebuild begins after two graces and not one.
Eight hosts that take an appeal up and do nothing, while they pass audits, still hold it up.

**Set aside.** Having the helper take on the whole full region: it would fill its disk with locators that are not lost.
