# Behind a slow archive node, a bridge stored nothing and said "all is well"

**Found by** a tester, which is a model, on real processes, with a source of 400 kbit/s. Once it lasted 282 s.

**Cause.** A wave went out only when it was full, which is 16 MiB at least. Health saw only the items of waves that had gone out.

**Fix.** A wave goes out with the first block that comes after 30 s of waiting for the source. Health says `slow` once a single read has taken a minute.

**Tests.** `TestBlocksFromASlowSourceAreStoredAsTheyCome` and `TestHealthSaysThatTheSourceIsSlow`.

**Cost.** Smaller offers, where the source limits the pace anyway.
