# One false name of a blob had megabytes read twice

**Found by** repeating the simulations. `TestBlobsAreGatheredPastLiars/all_name_a_phantom` took over its 5 s in about 1 run of 60.

**Cause.** When nobody had a blob that a holder had named, the client dropped all of that holder's unchecked parts, even those whose blobs had all come.
After three such holders it asked for parts with their blobs inside, and so read again megabytes that it had gathered.

**Fix.** Only the parts that lack a blob are dropped. The others are checked as usual, and a wrong one still bans its sender.

**Test.** `TestAPhantomCostsNoOtherPartOfItsSender` in `internal/overlay/fetch`: 200 parts of 201 were read again, and now 1 is.
The old test is unchanged. Its slowest of 240 runs took 5.5 s before, and its slowest of 610 under 4 s after.

**Cost.** None found.
