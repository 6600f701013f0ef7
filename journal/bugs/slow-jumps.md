# A legal block of invalid jumps took 14 s to replay

**Found by** a tester, which is a model, on real processes.

**How it showed.** No gateway served the block, `--timeout` was ignored, and `status` found no holder.

**Cause.** Only valid targets were remembered. Each invalid jump into a run of `PUSH1` searched up to 256 bytes back, one at a time, for 8 gas.

**Fix.** The first invalid jump has the whole code walked, and after that no jump searches.

**Test.** `TestAWrongJumpIsLookedIntoOnce`. **Cost.** One walk of a contract that is jumped into wrongly.
