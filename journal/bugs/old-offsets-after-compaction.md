# A rewritten file of code kept its old offsets

**Found by** a tester, which is a model, from reading the code. A second one tried it on real processes, by failing the opening of those files during a sweep.

**Cause.** If the scan after a rewrite failed, the old table stayed published over the new file. Its entries then looked damaged, and the next sweep freed them.

**Fix.** The index is removed only once the copy is complete, so an earlier failure changes nothing. If the scan after it fails, the whole file is published as unread, which keeps it until it has been read.

**Test.** `TestAFailureAtEveryCallOfASweepLosesNothing` fails each call of a sweep in turn, reads too.

**Cost.** The bundles that need that file are set aside until the next try, within 10 s.
