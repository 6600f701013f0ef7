# `--resume` took a page of zeros for part of a trace

Found by a tester (a model). It reported 12 of 12 over a lost page, and refused a file whose end was zeros.

**Cause.** Only the start of each line was read.

**Fix.** JSON has no zero byte. Zeros at the end are dropped like a cut line. Zeros elsewhere are refused with the line's number: dropping all that follows could lose traces of another list's targets.
Checking that a line ends with a brace was tried and removed, since most cuts of a trace end with one too.

**Test.** `TestZerosAtTheEndAreMendedAndOthersAreRefused`.
