# Peers that came back held up a last copy's rescue

**Found by** a tester (a model), on real processes. The second release did not have it.

**How it showed.** Seven of a shard's holders died, while half of the other peers were away for 12 to 20 s. The shard had three copies until 52 s. It took 33 s if the others never came back.

**Cause.** The wait for a partition went on for as long as the sample seemed to be healing, which it does for good once it has healed. That others were back was taken for a sign that the holders were, and nobody asked those.

**Fix.** When the sample heals, the silent holders get one ping each. The wait goes on only until most have missed it.

**Test.** `TestAnOutageOfOthersHoldsBackNoRescue` in `internal/replica/repair/sim`. Of 80 runs, 18 failed before and none after.

**Cost.** Holders that come back over 5 s after everyone else, and after the 27 s, now have their shards brought to five copies.
