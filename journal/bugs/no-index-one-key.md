# Without an index, a block answered only for one of its keys

**Found by** a tester, which is a model, on real processes.

**How it showed.** A gateway gave the first of 30 slots that a block had written, and refused the rest. If the block had cleared them, even a new client was refused 24.

**Cause.** The block itself was asked only while its header was unproved. And a delete can lift a leaf that the block never opened, so no piece of that block shows the key absent.

**Fix.** The block is asked beside the index, unless the index answered the last read; and then as soon as it fails.
For a cleared key the client replays the block, which shows that the lifted leaf lay off the key's path. That is the last resort, after a thorough read has failed.

**Test.** `TestWithNoIndexABlockProvesAllThatItTouched`.

**Cost.** One more piece for the first keys of a state. Format 2 cannot hold a proof by replay, so evidence of such a cleared key is refused, with that cause.
