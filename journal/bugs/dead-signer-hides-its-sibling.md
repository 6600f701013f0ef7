# A bridge can end with bundles on two live hosts

**Found by** a tester, which is a model, on real processes. Six hosts had two peers each. In a backfill one peer of each died, and the bridge's site was cut off for 30 s.

**How it showed.** In 2 runs of 15 the bridge exited with 0 while 32 bundles were on 4 live hosts, or 13 on 2. Nothing was lost.

**Cause,** by reading. A dead peer's receipt stands for its host, so the live peer beside it, which is down only through the cut, is not awaited.
[The fix of a stall](settled-on-five-after-an-outage.md#a-dead-peer-beside-one-that-had-signed) probably brought that: earlier builds showed it in 0 runs of 9, which is too few to be sure.

**Open.** No fix was tried. Undoing that one would bring back the stall, in which nothing is stored. Awaiting a sibling only if its host's signer is down too looks right.

**Test.** `returns/dead_signer_hides_its_sibling.py`.
