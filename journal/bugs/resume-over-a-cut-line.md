# `--resume` took half a line for a trace

Found by a tester (a model). A file had zeros in one line and was cut in a later one. The editor that deleted the first, as the message asked, also ended the last. `--resume` then reported 12 of 12.

**Cause.** A newline was taken as proof that a line was whole. And its lack as proof that it was not: another tracer's whole last line was dropped.

**Fix.** A line is whole when its outer brace closes. A cut line is dropped if it is the last, and refused by its number elsewhere, which also finds the files that this bug left.
`json.Valid` needs the line in memory, and a line can be gigabytes, so braces and quotes are counted. A changed digit is still not noticed: a line has no checksum.

**Tests.** `TestACutLineThatAnEditorEndedIsNotTakenForWhole`, `TestBracesInTextEndNoLine`.

**Cost.** Every byte is looked at: 260 MB a second, from 760 (`BenchmarkScan`, on a busy machine).
