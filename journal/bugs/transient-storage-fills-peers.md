# One legal transaction took every holder to 115 MB

**Found by** a tester, which is a model, on real processes.

**Cause.** 30 million gas pays for 280,000 transient keys. Each took a map entry, a whole storage slot's record and a journal entry: 87 MB in all.
A holder must replay the block, so charging for that could only have refused it.

**Fix.** A key takes 72 bytes in a list, in the order of first writes, and a failed call cuts the list back. Only an overwrite is journalled. Peers now peak at 48 MB.

**Tests.** `TestARunHoldsLittleAndSaysHowMuch` and `TestTransientStorageIsAMapThatCanBeReverted`. **Cost.** None is known.
